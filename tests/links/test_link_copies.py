"""What a link copies, where it stops, and its cut-over."""

import itertools
import json
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import forklog
from confluent_kafka import KafkaError, TopicPartition
from confluent_kafka.admin import (
    AlterConfigOpType,
    ConfigEntry,
    ConfigResource,
    NewPartitions,
    ResourceType,
)

from support.cluster import Cluster, run_cluster
from support.links import (
    Link,
    Source,
    commit_offsets,
    create_topic,
    delete_records,
    fetch_offset,
    open_admin,
    open_consumer,
    open_link,
    open_producer,
    produce_records,
    read_contents,
    wait_for_partitions,
)
from support.waiting import TIMEOUT_S, wait_until


def start_link(link: Link, partition_count: int = 1, record_count: int = 10) -> None:
    create_topic(link.source, link.name, partition_count)
    produce_records(link.source, link.name, record_count, range(partition_count))
    link.create()
    link.start_process()
    link.wait_for_partitions("end_offset", [record_count] * partition_count)


def test_copy_has_the_records_partitions_and_configs_of_the_source(link: Link) -> None:
    source, target, name = link.source, link.target, link.name
    create_topic(source, name, 3, {"retention.bytes": "1000000000"})
    for codec in ("zstd", "none", "gzip", "snappy", "lz4"):
        produce_records(source, name, 20, (0, 1), compression_type=codec, linger_ms=50)
    delete_records(source, name, 1, 7)
    assert link.create()["topics"][0]["state"] == "not_started"
    link.create()
    link.start_process()
    assert len(link.wait_for_equal_contents()) == 193

    admin = open_admin(source)
    admin.create_partitions([NewPartitions(name, 5)])[name].result()
    entry = ConfigEntry(
        "retention.bytes", "2000000000", incremental_operation=AlterConfigOpType.SET
    )
    resource = ConfigResource(ResourceType.TOPIC, name, incremental_configs=[entry])
    admin.incremental_alter_configs([resource])[resource].result()
    wait_for_partitions(source, name, 5)
    produce_records(source, name, 10, range(5))
    assert len(link.wait_for_equal_contents()) == 243

    def has_source_start_and_config() -> bool:
        admin = open_admin(target)
        configs = admin.describe_configs([resource])[resource].result()
        partitions = target.open_http(1).fetch_json("GET", f"/v1/topics/{name}")["partitions"]
        return (configs["retention.bytes"].value, partitions[1]["start_offset"]) == (
            "2000000000",
            7,
        )

    wait_until(has_source_start_and_config, "the source's start and config", interval_s=0.2)
    link.wait_for_partitions("state", ["following"] * 5)


def test_copy_is_read_only_and_can_be_forked(link: Link) -> None:
    target, name, fork = link.target, link.name, f"{link.name}-fork"
    start_link(link)
    expected = link.wait_for_equal_contents()
    producer, errors = open_producer(target), []
    producer.produce(name, b"refused", on_delivery=lambda error, _: errors.append(error.code()))
    producer.flush(TIMEOUT_S)
    assert errors == [KafkaError.POLICY_VIOLATION]
    body = {"records": [{"value": "refused"}], "expected_offset": 10}
    response = target.open_http(1).send_request(
        "POST", f"/v1/topics/{name}/partitions/0/records", body
    )
    assert "read-only" in response.parse_json()["error"]["message"]
    assert (
        "read-only" in target.attempt_command("topic", "add-partitions", name, "--total=2").stderr
    )

    target.run_command("topic", "alter", name, "--config=fork.promote.enable=true")
    [_, timestamp] = expected[0, 4][0]
    target.run_command("fork", "create", fork, f"--parent={name}", f"--at={timestamp}")
    assert read_contents(target, fork) == {(0, index): expected[0, index] for index in range(4)}
    produce_records(target, fork, 2)
    assert "read-only" in target.attempt_command("fork", "promote", fork, "--check=none").stderr
    target.run_command("fork", "create", f"{name}-live", f"--parent={name}", "--mode=continuous")
    produce_records(link.source, name, 5)
    assert link.wait_for_equal_contents() == read_contents(target, f"{name}-live")


def test_new_copy_refuses_a_fork_at_a_time_that_its_source_has_deleted(link: Link) -> None:
    source, name, now_ms = link.source, link.name, int(time.time() * 1000)
    create_topic(source, name)
    records = [{"value": "x", "timestamp_ms": now_ms - hours * 3_600_000} for hours in (9, 7, 5, 3)]
    lines = "\n".join(map(json.dumps, records))
    source.run_text_command("produce", name, "--input-format=json", input_text=lines)
    delete_records(source, name, 0, 3)
    link.create()
    link.start_process()
    wait_until(lambda: link.list_partitions("end_offset") == [len(records)], "the copy")
    command = ["fork", "create", f"{name}-fork", f"--parent={name}"]
    assert "has deleted its records" in link.target.attempt_command(*command, "--at=-6h").stderr
    link.target.run_command(*command, "--at=-1h")


def test_creation_is_refused_as_a_whole(link: Link) -> None:
    name, other = link.name, f"{link.name}-other"
    create_topic(link.source, name)
    address = f"--source={link.source.bootstrap_servers}"
    assert f"{other} does not exist" in link.get_error(
        "create", address, f"--topics={name},{other}"
    )
    create_topic(link.source, other)
    create_topic(link.target, other)
    assert f"{other} exists" in link.get_error("create", address, f"--topics={name},{other}")
    error = link.get_error("create", address, f"--topics={name}", "--client-id=agent-1")
    assert "takes an administrator" in error
    assert "no link has the name" in link.get_error("status")
    assert name not in open_admin(link.target).list_topics(timeout=TIMEOUT_S).topics


def test_group_offsets_wait_for_the_records_of_all_partitions(link: Link) -> None:
    source, target, name = link.source, link.target, link.name
    start_link(link, partition_count=2)
    commit_offsets(source, name, name, {0: 6, 1: 500})
    wait_until(lambda: fetch_offset(target, name, name) == 6, "the offset", interval_s=0.2)
    with open_consumer(target, name) as consumer:
        [copy] = consumer.committed([TopicPartition(name, 1)], TIMEOUT_S)
        assert (copy.offset, copy.metadata, copy.leader_epoch) == (10, "note", None)

    # The group consumes partition 0, and its output in partition 1 is deleted before it is copied.
    link.kill_processes()
    produce_records(source, name, 10, (0, 1))
    commit_offsets(source, name, name, {0: 20})
    delete_records(source, name, 1, 15)
    link.start_process()
    link.wait_for_partitions("state", ["following", "stopped"])
    link.wait_for_partitions("end_offset", [20, 10])
    assert "deleted the offsets 10 to 14" in link.list_partitions("stop_reason")[1]
    assert "deleted the offsets 10 to 14" in link.get_error("cutover")
    assert any(f"link {name} has stopped 1" in text for text in target.get_status()["problems"])
    series = f'forklog_link_stopped_partitions{{link="{name}",topic="{name}"}} 1'.encode()

    def has_series() -> bool:
        pages = (target.open_http(i).send_request("GET", "/metrics") for i in target.nodes)
        return any(series in page.body for page in pages)

    wait_until(has_series, "the metric", interval_s=0.5)
    assert fetch_offset(target, name, name) == 6

    delete_records(source, name, 1, 20)
    assert link.run_command("resume", "--accept-data-loss") == {"resumed_partition_count": 1}
    wait_until(lambda: fetch_offset(target, name, name) == 20, "the offset", interval_s=0.2)
    assert link.list_partitions("end_offset") == [20, 20]

    # Partition 1 now ends in a gap.
    expected = sorted(read_contents(target, name))
    assert expected == [(0, index) for index in range(20)] + [(1, index) for index in range(10)]
    for options in ([], ["--group=printer"]):
        text = target.run_text_command("consume", name, "--until-end", "--print-offsets", *options)
        positions = (line.split("\t")[0].split(":") for line in text.splitlines())
        assert sorted((int(index), int(offset)) for index, offset in positions) == expected
    with forklog.Client(target.bootstrap_servers) as client:
        records = client.get_topic(name).replay_records()
        assert sorted((record.partition, record.offset) for record in records) == expected
        records = client.get_topic(name).replay_records()
        produce_records(source, name, 1, (1,))
        link.wait_for_partitions("end_offset", [20, 21])
        assert sorted((record.partition, record.offset) for record in records) == expected


def test_recreated_source_stops_the_link_until_the_topic_is_linked_again(link: Link) -> None:
    source, target, name = link.source, link.target, link.name
    start_link(link, partition_count=2)
    expected = link.wait_for_equal_contents()
    link.processes[0].send_signal(signal.SIGSTOP)
    admin = open_admin(source)
    admin.delete_topics([name])[name].result()
    wait_for_partitions(source, name, 0)
    create_topic(source, name)
    produce_records(source, name, 30)
    link.processes[0].send_signal(signal.SIGCONT)
    link.wait_for_partitions("state", ["stopped", "stopped"])
    assert all("recreated" in reason for reason in link.list_partitions("stop_reason"))
    link.run_command("resume", "--accept-data-loss")
    link.wait_for_partitions("state", ["stopped", "stopped"])
    assert read_contents(target, name) == expected

    target.run_command("fork", "create", f"{name}-fork", f"--parent={name}")
    admin = open_admin(target)
    admin.delete_topics([name])[name].result()
    assert link.processes[0].wait(TIMEOUT_S) == 1
    error = link.get_error("create", f"--source={source.bootstrap_servers}", f"--topics={name}")
    assert "--reuse-name" in error
    link.create("--reuse-name")
    link.start_process()
    assert len(link.wait_for_equal_contents()) == 30
    assert read_contents(target, f"{name}-fork") == expected


def consume_positions(cluster: Source, name: str, count: int, reset: str) -> list[tuple[int, int]]:
    """A group member with automatic commits."""
    with open_consumer(cluster, name, auto_offset_reset=reset) as consumer:
        consumer.subscribe([name])
        messages = [consumer.poll(TIMEOUT_S) for _ in range(count)]
        assert not any(message.error() for message in messages)
        return [(message.partition(), message.offset()) for message in messages]


def test_group_moves_at_a_cutover_that_waits_for_the_clients_of_the_source(link: Link) -> None:
    source, target, name = link.source, link.target, link.name
    create_topic(source, name, 3)
    produce_records(source, name, 100, range(3))
    # The copy of an emptied partition must end where the group's offset is.
    delete_records(source, name, 2, 100)
    commit_offsets(source, name, name, {0: 0, 1: 0, 2: 100})
    link.create()
    process = link.start_process()
    positions = consume_positions(source, name, 130, "error")
    link.wait_for_partitions("end_offset", [100] * 3)
    with open_consumer(source, f"{name}-active") as consumer:
        consumer.subscribe([name])
        wait_until(lambda: consumer.poll(0.05) or consumer.assignment(), "the assignment")
        assert f'"{name}-active"] still consume' in link.get_error("cutover", "--max-wait=1ms")
    with ThreadPoolExecutor() as executor:
        error = executor.submit(link.get_error, "cutover", "--max-wait=3s")
        while not error.done():
            produce_records(source, name, 1)
        assert "the source still receives records" in error.result()

    assert link.run_command("cutover")["state"] == "cut_over"
    assert process.wait(TIMEOUT_S) == 0
    assert read_contents(target, name) == read_contents(source, name)
    produce_records(target, name, 10, range(3))
    expected = sorted(read_contents(target, name))
    assert (2, 100) in expected
    positions += consume_positions(target, name, len(expected) - 130, "error")
    assert sorted(positions) == expected
    assert link.run_command("cutover")["state"] == "cut_over"
    assert fetch_offset(target, name, name, 2) == 110


def test_cutover_replaces_no_offset_that_was_committed_in_the_target(link: Link) -> None:
    source, target, name = link.source, link.target, link.name
    groups = [moved, pilot, deleted] = [f"{name}-{kind}" for kind in ("moved", "pilot", "deleted")]
    start_link(link)
    for group_id in (moved, pilot):
        commit_offsets(target, group_id, name, {0: 9})
    for group_id in groups:
        commit_offsets(source, group_id, name, {0: 3})
    wait_until(lambda: fetch_offset(target, deleted, name) == 3, "the offset", interval_s=0.2)
    admin = open_admin(source)
    admin.delete_consumer_groups([deleted])[deleted].result()
    error = link.get_error("cutover", f"--keep-offsets={moved}")
    assert f'["{deleted}", "{pilot}"] have offsets in this cluster' in error
    assert link.run_command("status")["state"] == "following"
    produce_records(source, name, 1)
    admin = open_admin(target)
    for future in admin.delete_consumer_groups([pilot, deleted]).values():
        future.result()
    link.run_command("cutover", f"--keep-offsets={moved}")
    assert [fetch_offset(target, group_id, name) for group_id in groups] == [9, 3, None]
    assert len(read_contents(target, name)) == 11


def test_link_process_cannot_append_after_a_failover(link: Link) -> None:
    start_link(link)
    link.processes[0].send_signal(signal.SIGSTOP)
    produce_records(link.source, link.name, 5)
    status = link.run_command("cutover", "--accept-data-loss")
    assert (status["state"], status["topics"][0]["copied_count"]) == ("cut_over", 10)
    link.processes[0].send_signal(signal.SIGCONT)
    assert link.processes[0].wait(TIMEOUT_S) == 0
    produce_records(link.target, link.name, 1)
    assert sorted(read_contents(link.target, link.name)) == [(0, index) for index in range(11)]


def test_copy_is_equal_after_kills_of_links_brokers_nodes_and_cutovers(link: Link) -> None:
    source, target, name = link.source, link.target, link.name
    start_link(link, partition_count=6)
    link.start_process()
    is_finished, generator = threading.Event(), random.Random(1)

    def produce_continuously() -> None:
        producer = open_producer(source, compression_type="lz4")
        for index in itertools.takewhile(lambda _: not is_finished.wait(0.001), itertools.count()):
            producer.produce(name, f"{index}-" * 50, str(index))
            producer.poll(0)
        assert producer.flush(2 * TIMEOUT_S) == 0

    with ThreadPoolExecutor() as executor:
        production = executor.submit(produce_continuously)
        try:
            for cluster, node_id in [(source, 1), (target, 1), (source, 2), (target, 3)]:
                # A paused process returns with its old share, which the other has taken.
                link.processes[-1].send_signal(signal.SIGSTOP)
                cluster.kill_nodes([node_id])
                time.sleep(generator.uniform(0.5, 4))
                link.processes[-1].send_signal(signal.SIGCONT)
                cluster.restart_nodes([node_id])
                link.processes[-2].kill()
                link.start_process()
                end_sum = sum(filter(None, link.list_partitions("end_offset")))
                wait_until(
                    lambda end_sum=end_sum: (
                        sum(filter(None, link.list_partitions("end_offset"))) > end_sum
                    ),
                    "the link's progress",
                )
        finally:
            is_finished.set()
        production.result()

    link.kill_processes()
    commit_offsets(source, name, name, {0: 12})
    api = target.open_failover_http()
    cutover = link.start_process("cutover")

    def has_begun() -> bool:
        links = api.fetch_json("GET", "/v1/cluster")["links"]
        return (name, "following") not in [(entry["name"], entry["state"]) for entry in links]

    wait_until(has_begun, "the cut-over", interval_s=0)
    cutover.kill()
    print("the state after the kill:", link.run_command("status")["state"])
    assert link.run_command("cutover")["state"] == "cut_over"
    expected = read_contents(source, name)
    assert len(expected) > 1000 and read_contents(target, name) == expected
    assert fetch_offset(target, name, name) == 12


def test_source_with_tls_and_each_sasl_mechanism(
    tmp_path: Path, target: Cluster, name: str
) -> None:
    with (
        run_cluster(tmp_path, ["initial_shard_count=1"], is_secure=True, node_count=1) as source,
        open_link(source, target, name) as link,
    ):
        source.create_topic(name, 1)
        source.run_text_command("produce", name, input_text="first\nsecond\n")
        user = source.run_command(
            "user", "create", "link", "--role=service", f"--read={name}", "--group=*"
        )
        token_path = tmp_path / "link.token"
        token_path.write_text("link:wrong-password")
        arguments = [f"--source={source.bootstrap_servers}", f"--topics={name}"]
        options = [f"--source-ca-file={source.ca_file}", f"--source-token-file={token_path}"]
        assert "password is wrong" in link.get_error("create", *arguments, *options)
        token_path.write_text(f"\ufeff{user['token']}\r\n")
        link.create(*options, "--source-sasl-mechanism=PLAIN")
        link.start_process("run", *options, "--source-sasl-mechanism=SCRAM-SHA-512")
        link.wait_for_partitions("end_offset", [2])
        link.run_command("cutover", *options)
        assert target.run_text_command("consume", name, "--until-end") == "first\nsecond\n"


def test_branch_of_a_copy_through_a_replay_node_and_the_object_store(
    tmp_path: Path, source: Source, name: str
) -> None:
    store = tmp_path / "store"
    store.mkdir()
    settings = ["initial_shard_count=1", f"object_store_url=file://{store}", "segment_size_kb=64"]
    with (
        run_cluster(tmp_path, settings, replay_node_count=1, node_count=1) as target,
        open_link(source, target, name) as link,
    ):
        create_topic(source, name)
        produce_records(source, name, 4000)
        delete_records(source, name, 0, 100)
        commit_offsets(source, name, name, {0: 3990})
        link.create()
        link.start_process()
        wait_until(lambda: fetch_offset(target, name, name), "the offset", interval_s=0.2)
        wait_until(lambda: any(p.stat().st_size > 50_000 for p in store.rglob("*")), "an upload")
        assert len(link.wait_for_equal_contents()) == 3900
        branch = target.run_command("branch", "create", f"--topics={name}", f"--copy-groups={name}")
        with open_consumer(target, name, **branch["kafka_config"]) as consumer:
            consumer.subscribe([name])
            assert consumer.poll(TIMEOUT_S).offset() == 3990
