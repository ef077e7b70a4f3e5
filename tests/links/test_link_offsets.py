"""The group offsets that a link keeps, raises and reports as conflicts."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource

from support.cluster import Cluster, run_cluster
from support.links import (
    Link,
    commit_offsets,
    create_topic,
    delete_records,
    fetch_offset,
    open_admin,
    open_consumer,
    open_link,
    produce_records,
    read_contents,
)
from support.transactions import start_producer, write_value
from support.waiting import TIMEOUT_S, wait_until


def wait_for_offset(link: Link, group_id: str, expected: int) -> None:
    def has_offset() -> bool:
        return fetch_offset(link.target, group_id, link.name) == expected

    wait_until(has_offset, f"the offset {expected} of {group_id}", interval_s=0.2)


def recreate_topic(cluster: Cluster, name: str) -> None:
    """Both partitions then start at 50."""
    create_topic(cluster, name, 2)
    produce_records(cluster, name, 50, [1])
    cluster.run_text_command("topic", "drop", name)
    create_topic(cluster, name, 2)


def test_offset_stays_after_the_source_has_stopped_listing_its_group(link: Link) -> None:
    source, name, other_id = link.source, link.name, f"{link.name}-other"
    create_topic(source, name)
    produce_records(source, name, 10)
    commit_offsets(source, name, name, {0: 4})
    link.create()
    link.start_process()
    wait_for_offset(link, name, 4)
    admin = open_admin(source)
    admin.delete_consumer_groups([name])[name].result()
    commit_offsets(source, other_id, name, {0: 1})
    wait_for_offset(link, other_id, 1)
    link.run_command("cutover", f"--keep-offsets={name}")
    assert fetch_offset(link.target, name, name) == 4


def test_failover_uses_no_offset_from_before_a_group_restarted(link: Link) -> None:
    source, name = link.source, link.name
    create_topic(source, name, 2)
    produce_records(source, name, 10, [0, 1])
    commit_offsets(source, name, name, {0: 10, 1: 10})
    link.create()
    link.start_process()
    wait_for_offset(link, name, 10)
    source.run_text_command("group", "drop", name)
    commit_offsets(source, name, name, {0: 3})
    wait_for_offset(link, name, 3)
    link.run_command("cutover", "--accept-data-loss")
    assert fetch_offset(link.target, name, name, 1) == 0


@pytest.mark.parametrize("options", [[], ["--accept-data-loss"]])
def test_cutover_refuses_an_offset_that_only_the_target_has(link: Link, options: list[str]) -> None:
    create_topic(link.source, link.name)
    produce_records(link.source, link.name, 10)
    link.create()
    commit_offsets(link.target, link.name, link.name, {0: 10})
    error = link.get_error("cutover", *options)
    assert f'["{link.name}"] have offsets' in error and "in this cluster" in error


def test_offset_of_an_earlier_source_topic_becomes_the_first_offset(
    second_cluster: Cluster, target: Cluster, name: str
) -> None:
    recreate_topic(second_cluster, name)
    commit_offsets(second_cluster, name, name, {0: 5})
    produce_records(second_cluster, name, 5)
    with open_link(second_cluster, target, name) as link:
        link.create()
        link.run_command("cutover")
    assert fetch_offset(target, name, name) == 50


def test_cutover_copies_the_start_of_a_group_that_ran_across_a_recreation(
    second_cluster: Cluster, target: Cluster, name: str
) -> None:
    create_topic(second_cluster, name, 2)
    produce_records(second_cluster, name, 5, [1])
    with open_consumer(second_cluster, name, enable_auto_commit=False) as member:
        member.subscribe([name])
        wait_until(lambda: member.poll(0.1) is None and member.assignment(), "the assignment")
        second_cluster.run_text_command("topic", "drop", name)
    create_topic(second_cluster, name, 2)
    produce_records(second_cluster, name, 3, [0, 1])
    commit_offsets(second_cluster, name, name, {0: 6})
    with open_link(second_cluster, target, name) as link:
        link.create()
        link.run_command("cutover")
    for cluster in [second_cluster, target]:
        with open_consumer(cluster, name) as consumer:
            committed = consumer.committed([TopicPartition(name, i) for i in range(2)], TIMEOUT_S)
        assert [entry.offset for entry in committed] == [6, 5]


def test_consumer_below_the_first_offset_reaches_the_end_of_an_empty_partition(
    second_cluster: Cluster, name: str
) -> None:
    recreate_topic(second_cluster, name)
    with open_consumer(second_cluster, name, enable_partition_eof=True) as consumer:
        consumer.assign([TopicPartition(name, 0, 0)])
        [end] = wait_until(lambda: consumer.consume(1, 0.2), "the end of the partition")
        assert (end.error().name(), end.offset()) == ("_PARTITION_EOF", 50)
        produce_records(second_cluster, name, 1)
        [record] = wait_until(lambda: consumer.consume(1, 0.2), "the first record")
        assert (record.error(), record.offset()) == (None, 50)


def test_failover_starts_a_group_in_each_partition_without_a_copied_offset(link: Link) -> None:
    create_topic(link.source, link.name, 2)
    produce_records(link.source, link.name, 10, [0, 1])
    commit_offsets(link.source, link.name, link.name, {0: 4})
    link.create()
    link.start_process()
    wait_for_offset(link, link.name, 4)
    link.run_command("cutover", "--accept-data-loss")
    assert [fetch_offset(link.target, link.name, link.name, index) for index in (0, 1)] == [4, 0]


def test_group_gets_the_start_while_its_offsets_wait_for_a_transaction(link: Link) -> None:
    create_topic(link.source, link.name)
    produce_records(link.source, link.name, 10)
    producer = start_producer(link.source, link.name)
    write_value(producer, link.name, b"open")
    commit_offsets(link.source, link.name, link.name, {0: 4})
    link.create()
    link.start_process()
    wait_for_offset(link, link.name, 0)
    producer.commit_transaction(TIMEOUT_S)
    wait_for_offset(link, link.name, 4)


def test_failover_refuses_offsets_whose_outputs_an_added_topic_can_lack(link: Link) -> None:
    source, name, output_name = link.source, link.name, f"{link.name}-output"
    for topic in (name, output_name):
        create_topic(source, topic)
        produce_records(source, topic, 10)
    commit_offsets(source, name, name, {0: 10})
    link.create()
    link.start_process()
    wait_for_offset(link, name, 10)
    link.kill_processes()
    link.create(f"--topics={output_name}")
    error = link.get_error("cutover", "--accept-data-loss")
    assert f'["{output_name}"] is incomplete, so the groups ["{name}"]' in error
    assert link.run_command("status")["state"] == "following"
    link.target.run_text_command("group", "reset-offsets", name, f"--topic={name}", "--to=start")
    link.run_command("cutover", "--accept-data-loss", f"--keep-offsets={name}")
    assert fetch_offset(link.target, name, name) == 0


def test_failover_refuses_the_offsets_of_a_group_that_the_source_has_dropped(link: Link) -> None:
    source, name = link.source, link.name
    dropped_id, moved_id = f"{name}-dropped", f"{name}-moved"
    create_topic(source, name)
    produce_records(source, name, 10)
    for group_id in (dropped_id, moved_id):
        commit_offsets(source, group_id, name, {0: 4})
    link.create()
    link.start_process()
    for group_id in (dropped_id, moved_id):
        wait_for_offset(link, group_id, 4)
    admin = open_admin(source)
    for deletion in admin.delete_consumer_groups([dropped_id, moved_id]).values():
        deletion.result()
    # The second round has begun after the deletions, and the third follows all its commits.
    for offset in (1, 2, 3):
        commit_offsets(source, name, name, {0: offset})
        wait_for_offset(link, name, offset)
    error = link.get_error("cutover", "--accept-data-loss")
    assert f'["{dropped_id}", "{moved_id}"] have offsets that' in error
    link.target.run_text_command("group", "drop", dropped_id)
    link.run_command("cutover", "--accept-data-loss", f"--keep-offsets={moved_id}")
    offsets = [fetch_offset(link.target, group_id, name) for group_id in (dropped_id, moved_id)]
    assert offsets == [None, 4]


@pytest.mark.parametrize("source_start", [0, 4])
def test_cutover_refuses_a_group_whose_input_only_the_source_still_has(
    link: Link, source_start: int
) -> None:
    source, name = link.source, link.name
    create_topic(source, name)
    produce_records(source, name, 10)
    commit_offsets(source, name, name, {0: 2})
    link.create()
    link.start_process()
    link.wait_for_equal_contents()
    delete_records(source, name, 0, source_start)
    delete_records(link.target, name, 0, 6)
    assert f'["{name}"] have not read offsets' in link.get_error("cutover")
    link.run_command("cutover", f"--keep-offsets={name}", "--accept-deleted-records")
    assert fetch_offset(link.target, name, name) == 6


@pytest.mark.parametrize(("options", "expected"), [(["--accept-data-loss"], 0), ([], None)])
def test_only_a_failover_starts_a_topic_that_a_group_consumes_without_an_offset(
    link: Link, options: list[str], expected: int | None
) -> None:
    source, name = link.source, link.name
    create_topic(source, name, 2)
    link.create()
    link.start_process()
    with open_consumer(source, name) as consumer:
        consumer.subscribe([name])
        wait_until(lambda: consumer.poll(0.1) or consumer.assignment(), "an assignment")
        admin = open_admin(link.target)

        def has_placeholder() -> bool:
            return name in [group.group_id for group in admin.list_consumer_groups().result().valid]

        wait_until(has_placeholder, "the placeholder", interval_s=0.2)
    assert fetch_offset(link.target, name, name) is None
    branch = link.target.run_command(
        "branch", "create", f"{name}-trial", f"--topics={name}", f"--copy-groups={name}"
    )
    config = branch["kafka_config"] | {"group.id": name}
    with contextlib.closing(Consumer(config)) as consumer:
        assert consumer.committed([TopicPartition(name, 0)], TIMEOUT_S)[0].offset < 0
    link.run_command("cutover", *options)
    assert [fetch_offset(link.target, name, name, index) for index in (0, 1)] == [expected] * 2


def test_group_above_64_mib_is_copied(tmp_path: Path, name: str) -> None:
    partition_count, metadata = 17_000, "x" * 4000
    directories = [tmp_path / "source", tmp_path / "target"]
    for directory in directories:
        directory.mkdir()
    with (
        run_cluster(directories[0], node_count=1) as source,
        run_cluster(directories[1], node_count=1) as target,
        open_link(source, target, name) as link,
    ):
        source.create_topic(name, partition_count)
        with open_consumer(source, name) as consumer:
            for start in range(0, partition_count, 500):
                indexes = range(start, start + 500)
                offsets = [TopicPartition(name, index, 0, metadata=metadata) for index in indexes]
                consumer.commit(offsets=offsets, asynchronous=False)
        link.create()
        link.start_process()

        def has_metadata(partition: int) -> bool:
            with open_consumer(target, name) as consumer:
                [position] = consumer.committed([TopicPartition(name, partition)], TIMEOUT_S)
            return position.metadata == metadata

        wait_until(lambda: has_metadata(partition_count - 1), "the last offset", 120, interval_s=1)
        assert has_metadata(0) and has_metadata(partition_count // 2)


def test_branch_skips_no_input_whose_output_an_added_topic_lacks(link: Link) -> None:
    source, name, output = link.source, link.name, f"{link.name}-output"
    for topic in (name, output):
        create_topic(source, topic)
        produce_records(source, topic, 10)
    commit_offsets(source, name, name, {0: 10})
    link.create()
    link.start_process()
    wait_for_offset(link, name, 10)
    link.kill_processes()
    link.create(f"--topics={output}")
    arguments = ["branch", "create", name, f"--topics={name},{output}", f"--copy-groups={name}"]
    assert "first copy" in link.target.attempt_command(*arguments).stderr
    link.target.run_command("branch", "create", f"{name}-plain", f"--topics={name},{output}")
    shadow = f"{name}-shadow"
    link.target.run_command("branch", "create", shadow, "--mode=continuous", *arguments[3:])
    child_arguments = ["branch", "create", f"{name}-child", f"--parent={shadow}", arguments[4]]
    assert "first copy" in link.target.attempt_command(*child_arguments).stderr
    link.start_process()
    link.wait_for_partitions("state", ["following"] * 2)
    link.target.run_command(*arguments)
    # The check compares only present ends with the first copy.
    result = link.target.attempt_command(*child_arguments, "--at=-1s")
    assert "past group offsets are recorded only for production's topics" in result.stderr
    link.target.run_command(*child_arguments)


def test_branch_that_races_a_first_copy_skips_no_input(link: Link) -> None:
    """The parent's own records raise its end to that of the first copy. The input has many
    partitions, so the check follows the output's fork point later."""
    source, name, output = link.source, link.name, f"{link.name}-output"
    for topic, partition_count in ((name, 500), (output, 1)):
        create_topic(source, topic, partition_count)
        produce_records(source, topic, 10)
    commit_offsets(source, name, name, {0: 10})
    link.create()
    link.start_process()
    wait_for_offset(link, name, 10)
    link.kill_processes()
    link.create(f"--topics={output}")
    options = ["--mode=continuous", f"--topics={name},{output}", f"--copy-groups={name}"]
    link.target.run_command("branch", "create", name, *options)
    api = link.target.open_failover_http()
    api.append_values(f"{name}:{output}", ["own"] * 10)

    def count_child_records(index: int) -> int:
        body = {"name": f"{name}-{index}", "parent": name, "copy_groups": [name]}

        def attempt_creation() -> bool:
            response = api.send_request("POST", "/v1/branches", body)
            assert response.status < 300 or "first copy" in str(response.body), response
            return response.status < 300

        wait_until(attempt_creation, "the child branch", interval_s=0.001)
        return len(api.read_values(f"{name}-{index}:{output}"))

    with ThreadPoolExecutor(16) as executor:
        record_counts = executor.map(count_child_records, range(16))
        link.start_process()
        assert list(record_counts) == [20] * 16


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/reference/limits.md")
def test_consumer_whose_first_commit_follows_the_cutover_skips_no_record(link: Link) -> None:
    source, name = link.source, link.name
    create_topic(source, name)
    produce_records(source, name, 10)
    link.create()
    link.run_command("cutover")
    commit_offsets(source, name, name, {0: 3})
    # Without an offset, the default `auto.offset.reset` starts at the end.
    assert fetch_offset(link.target, name, name) in range(4)


@pytest.mark.parametrize(
    ("configs", "raised_retention_ms"),
    [
        ({}, "-1"),
        ({"retention.bytes": "1000000000"}, "-1"),
        # The records' timestamps are older than that.
        ({}, "7200000"),
    ],
)
def test_cutover_refuses_a_copy_that_has_deleted_records_under_an_earlier_retention(
    link: Link, configs: dict[str, str], raised_retention_ms: str
) -> None:
    source, name = link.source, link.name
    create_topic(source, name, 1, configs | {"retention.ms": "3600000"})
    produce_records(source, name, 10)
    link.create()
    link.start_process()
    link.wait_for_equal_contents()
    link.kill_processes()
    # This stands for the hour after which the copy's retention deletes the records.
    link.target.run_text_command("topic", "alter", name, "--config=retention.ms=100")
    wait_until(lambda: not read_contents(link.target, name), "the deletion", interval_s=0.2)
    admin = open_admin(source)
    operation = AlterConfigOpType.SET
    entry = ConfigEntry("retention.ms", raised_retention_ms, incremental_operation=operation)
    resource = ConfigResource("topic", name, incremental_configs=[entry])
    admin.incremental_alter_configs([resource])[resource].result()
    if raised_retention_ms == "-1":
        assert "has deleted the offsets 0 to 9" in link.get_error("cutover")
    elif isinstance(source, Cluster):
        process, log_path = link.start_process("cutover"), link.target.directory / f"{name}-1.log"
        wait_until(
            lambda: process.poll() is not None or "offsets 0 to 9" in log_path.read_text(),
            "the refusal",
            interval_s=0.1,
        )
        assert "waiting: the copy has deleted the offsets 0 to 9" in log_path.read_text()
        link.kill_processes()
    link.run_command("cutover", "--accept-deleted-records")


def test_cutover_waits_until_a_forklog_source_has_deleted_what_its_copy_has(
    second_cluster: Cluster, target: Cluster, name: str
) -> None:
    create_topic(second_cluster, name, 1, {"retention.ms": "3600000"})
    produce_records(second_cluster, name, 10)
    with open_link(second_cluster, target, name) as link:
        link.create()
        link.start_process()
        link.wait_for_equal_contents()
        # These stand for the retention passes of both clusters.
        delete_records(target, name, 0, 5)
        process, log_path = link.start_process("cutover"), target.directory / f"{name}-1.log"
        wait_until(lambda: "offsets 0 to 4" in log_path.read_text(), "the wait", interval_s=0.1)
        delete_records(target, name, 0, 7)
        delete_records(second_cluster, name, 0, 5)
        assert process.wait(TIMEOUT_S) == 0


def test_cutover_accepts_a_later_start_of_a_copy_that_is_at_its_size_limit(link: Link) -> None:
    source, name = link.source, link.name
    create_topic(source, name, 1, {"retention.bytes": "1", "retention.ms": "-1"})
    produce_records(source, name, 10, linger_ms=1000)
    link.create()
    link.start_process()
    link.wait_for_equal_contents()
    link.kill_processes()
    # This stands for a copy that deletes in smaller units than its source's segments.
    admin = open_admin(link.target)
    for deletion in admin.delete_records([TopicPartition(name, 0, 5)]).values():
        deletion.result()
    assert read_contents(link.target, name) != read_contents(source, name)
    link.run_command("cutover")


def test_failover_keeps_the_offset_of_a_group_whose_grant_was_revoked(
    tmp_path: Path, target: Cluster, name: str
) -> None:
    visible_id = f"{name}-visible"
    with contextlib.closing(Cluster(tmp_path, {})) as source:
        source.enable_security()
        source.create_nodes(1)
        source.initialize()
        source.create_topic(name, 1)
        source.run_text_command("produce", name, input_text="".join(f"{i}\n" for i in range(10)))
        source.run_text_command("consume", name, f"--group={name}", "--from=start", "--count=4")
        grants = ["--role=service", f"--read={name}", "--group=*"]
        token_path = tmp_path / "link.token"
        token_path.write_text(source.run_command("user", "create", "link", *grants)["token"])
        options = [f"--source-ca-file={source.ca_file}", f"--source-token-file={token_path}"]
        with open_link(source, target, name) as link:
            link.create("--groups=*", *options)
            link.start_process("run", *options)
            wait_for_offset(link, name, 4)
            source.run_command("user", "alter", "link", f"--group={visible_id}")
            # The second round has begun after the revocation, and the third follows its commits.
            for offset in (1, 2, 3):
                arguments = [f"--group={visible_id}", "--from=start", "--count=1"]
                source.run_text_command("consume", name, *arguments)
                wait_for_offset(link, visible_id, offset)
            source.kill_nodes(source.nodes)
            assert f'["{name}"] have offsets' in link.get_error("cutover", "--accept-data-loss")
            link.run_command("cutover", "--accept-data-loss", f"--keep-offsets={name}")
    assert fetch_offset(target, name, name) == 4
