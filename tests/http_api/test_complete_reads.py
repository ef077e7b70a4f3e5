"""A read has every record that it should, or says that it does not."""

import contextlib
import http.client
import json
import subprocess
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import forklog
import pytest

from support.cluster import Cluster, get_binary, run_cluster
from support.http import HttpClient, Response, create_random_value, get_records_path
from support.links import open_link
from support.raw import RawClient
from support.transactions import start_producer, write_value
from support.waiting import TIMEOUT_S, wait_until

COMPACTION_CONFIGS = ["cleanup.policy=compact", "max.compaction.lag.ms=100"]


def send_query(api: HttpClient, sql: str) -> Response:
    return api.send_request("POST", "/v1/query", {"sql": sql})


def list_values(page: Any) -> list[str]:
    return [record["value"] for record in page["records"]]


def test_records_behind_an_open_transaction_are_found(
    cluster: Cluster, api: HttpClient, topic: str
) -> None:
    api.append_records(topic, [{"key": "k", "value": "before"}])
    producer, path = start_producer(cluster, topic), get_records_path(topic)
    write_value(producer, topic, b"open")
    api.append_records(topic, [{"key": "k", "value": "behind"}])
    sql, search_path = f'SELECT count(*) FROM "{topic}"', f"/v1/topics/{topic}/search"

    page = api.fetch_json("GET", path, offset=2)
    assert (page["records"], page["next_offset"], page["end_offset"]) == ([], 2, 1)
    assert send_query(api, sql).parse_json()["rows"] == [[2]]
    producer.produce(topic, b"open", key=b"k", partition=0)
    assert producer.flush(TIMEOUT_S) == 0
    api.append_records(topic, [{"key": "k", "value": "last"}])
    page = api.fetch_json("GET", search_path, key="k", limit=2)
    assert list_values(page) == ["before", "behind"]
    search = {"key": "k", "cursor": page["next_cursor"]}

    with api.open_response("GET", f"{path}/stream") as stream:
        assert json.loads(stream.readline())["value"] == "before"
        producer.commit_transaction(TIMEOUT_S)
        assert [json.loads(line)["value"] for line in stream] == ["open", "behind", "open", "last"]
    assert send_query(api, sql).parse_json()["rows"] == [[5]]
    assert list_values(api.fetch_json("GET", search_path, **search)) == ["last"]


def test_negative_offset_counts_records(cluster: Cluster, api: HttpClient, topic: str) -> None:
    producer, values = start_producer(cluster, topic), [f"value-{index}" for index in range(6)]
    for value in values:
        write_value(producer, topic, value.encode())
        producer.commit_transaction(TIMEOUT_S)
    write_value(producer, topic, b"aborted")
    for _ in range(30):
        producer.produce(topic, b"aborted", partition=0)
    assert producer.flush(TIMEOUT_S) == 0
    producer.abort_transaction(TIMEOUT_S)
    path = get_records_path(topic)
    for count in (1, 2, 5, 6, 100):
        assert list_values(api.fetch_json("GET", path, offset=-count)) == values[-count:]
    assert list_values(api.fetch_json("GET", path, offset=-2, end_offset=8)) == values[2:4]


def test_distant_negative_offset_counts_from_end_offset(api: HttpClient, topic: str) -> None:
    for _ in range(3):
        api.append_values(topic, ["value"] * 10_000)
    page = api.fetch_json("GET", get_records_path(topic), offset=-10_001, end_offset=15_000)
    assert [record["offset"] for record in page["records"][:1]] == [4_999]


def test_readers_fail_after_compaction_has_passed_their_end(
    cluster: Cluster, api: HttpClient, name: str
) -> None:
    """The values exceed the buffers of a pipe and a socket, so each reader waits for the test."""
    cluster.create_topic(name, 1, *COMPACTION_CONFIGS)
    for start in range(0, 1500, 100):
        keys = range(start, start + 100)
        api.append_records(
            name, [{"key": str(k), "value": create_random_value(8000)} for k in keys]
        )
    offset = api.append_records(name, [{"key": "target", "value": "first"}])["base_offset"]
    search_path, search = f"/v1/topics/{name}/search", {"max_value_bytes": 1, "limit": 1000}
    command = [get_binary(), "consume", name, "--until-end"]
    command += ["--bootstrap-server", cluster.bootstrap_servers]

    def is_replaced() -> bool:
        api.append_records(name, [{"key": "target", "value": "later"}])
        return "first" not in list_values(
            api.fetch_json("GET", get_records_path(name), offset=offset)
        )

    with (
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as consumer,
        forklog.Client(cluster.bootstrap_servers) as client,
    ):
        assert consumer.stdout and consumer.stdout.readline()
        replay = client.get_topic(name).replay_records()
        next(replay)
        cursor = api.fetch_json("GET", search_path, **search)["next_cursor"]
        wait_until(is_replaced, "the removal of the first value", interval_s=0.5)

        assert b"was compacted beyond" in consumer.communicate()[1] and consumer.returncode == 1
        with pytest.raises(forklog.ForklogError, match="was compacted beyond"):
            list(replay)
    while (response := api.send_request("GET", search_path, cursor=cursor, **search)).status == 200:
        cursor = response.parse_json()["next_cursor"]
        assert cursor, "the search has ended without the key"
    assert b"was compacted beyond" in response.body


@pytest.mark.parametrize(
    ("has_earlier_pass", "follow"), [(False, "false"), (True, "false"), (False, "true")]
)
def test_stream_fails_if_compaction_passes_its_requested_end(
    cluster: Cluster, api: HttpClient, name: str, has_earlier_pass: bool, follow: str
) -> None:
    """The values exceed the buffers of a socket, so the stream waits for the test."""
    cluster.create_topic(name, 1, *COMPACTION_CONFIGS)
    for index in range(40):
        api.append_records(name, [{"key": str(index), "value": create_random_value(500_000)}])
    api.append_records(name, [{"key": "target", "value": "first"}])
    producer, path = start_producer(cluster, name), get_records_path(name)

    def has_horizon(offset: int) -> bool:
        partition = api.fetch_json("GET", f"/v1/topics/{name}")["partitions"][0]
        return bool(partition.get("compaction_horizon", 0) >= offset)

    if has_earlier_pass:
        api.append_records(name, [{"key": "other", "value": "value"}] * 2)
        wait_until(lambda: has_horizon(43), "a pass beyond the stream's end")
        with api.open_response("GET", f"{path}/stream", end_offset=41) as stream:
            assert len(stream.read().splitlines()) == 41
    producer.begin_transaction()
    producer.produce(name, "later", "target")
    assert producer.flush(TIMEOUT_S) == 0

    def is_replaced() -> bool:
        return "first" not in list_values(api.fetch_json("GET", path, offset=40))

    with api.open_response("GET", f"{path}/stream", end_offset=41, follow=follow) as stream:
        stream.readline()
        producer.commit_transaction(TIMEOUT_S)
        wait_until(is_replaced, "the removal of the first value")
        with pytest.raises(http.client.IncompleteRead) as failure:
            stream.read()
    assert b"was compacted beyond" in failure.value.partial[-1000:]
    with api.open_response("GET", f"{path}/stream", offset=39, end_offset=41) as stream:
        assert len(stream.read().splitlines()) == 1


def test_untouched_continuous_fork_equals_its_growing_parent(
    cluster: Cluster, api: HttpClient, topic: str, fork: str
) -> None:
    api.create_fork(fork, topic, mode="continuous")
    termination = threading.Event()

    def append_values() -> None:
        while not termination.is_set():
            api.append_values(topic, ["value"])

    threads = [threading.Thread(target=append_values) for _ in range(4)]
    for thread in threads:
        thread.start()
    try:
        for index in range(150):
            node = cluster.open_http(1 + index % 3)
            diff = node.fetch_json("GET", f"/v1/forks/{fork}/diff", compare="content")
            assert diff["differences"] == []
    finally:
        termination.set()
        for thread in threads:
            thread.join()


def test_search_with_partitioner_finds_records_that_another_has_placed(
    cluster: Cluster, api: HttpClient, name: str
) -> None:
    cluster.create_topic(name, 5, "partitioner=murmur2")
    keys = [f"truck-{index}" for index in range(8)]
    for count, partitioner in enumerate(["murmur2", "crc32"], 1):
        cluster.run_command("topic", "alter", name, f"--partitioner={partitioner}")
        lines = "".join(f"{key}=moved\n" for key in keys)
        cluster.run_text_command("produce", name, "--key-separator==", input_text=lines)
        counts = [len(api.search_records(name, key=key, partitioner="crc32")) for key in keys]
        assert counts == [count] * len(keys)


def test_search_with_partitioner_finds_records_from_before_the_source_grew(
    cluster: Cluster, api: HttpClient, tmp_path: Path, name: str
) -> None:
    keys = [f"truck-{index}" for index in range(8)]
    with (
        run_cluster(tmp_path, ["initial_shard_count=1"], node_count=1) as source,
        open_link(source, cluster, name) as link,
    ):
        source.create_topic(name, 2, "partitioner=murmur2")
        lines = "".join(f"{key}=moved\n" for key in keys)
        source.run_text_command("produce", name, "--key-separator==", input_text=lines)
        source.run_command("topic", "add-partitions", name, "--total=5")
        link.create()
        link.start_process()
        link.wait_for_equal_contents()
    counts = [len(api.search_records(name, key=key, partitioner="murmur2")) for key in keys]
    assert counts == [1] * len(keys)


def test_search_and_query_need_no_controller(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ["initial_shard_count=7"], node_count=7) as cluster:
        cluster.create_topic("orders", 14)
        cluster.wait_until_healthy()
        victim_ids = cluster.get_status()["controller_replicas"][:2]
        partitions = RawClient(cluster).describe_topic("orders").partitions
        item = next(item for item in partitions if not set(item.replica_nodes) & set(victim_ids))
        api, partition = cluster.open_failover_http(item.replica_nodes[:1]), item.partition_index
        api.append_records("orders", [{"key": "k", "value": "shipped"}], partition)
        cluster.kill_nodes(victim_ids)
        assert len(api.search_records("orders", key="k", partitions=partition)) == 1
        sql = f"SELECT count(*) FROM orders WHERE partition = {partition}"
        assert send_query(api, sql).parse_json()["rows"] == [[1]]


def test_queries_that_ended_nodes_get_a_result_or_an_error(api: HttpClient, topic: str) -> None:
    api.append_values(topic, ["X" * 400_000])
    response = send_query(api, f'SELECT lower(value) FROM "{topic}"')
    assert response.parse_json()["rows"] == [["x" * 400_000]]
    assert send_query(api, "SELECT * FROM pragma_table_info(CAST(x'ff' AS TEXT))").status == 400


def test_floats_are_exact(cluster: Cluster, api: HttpClient) -> None:
    rows = send_query(api, "SELECT 9e999, -9e999").parse_json()["rows"]
    assert rows == [["Infinity", "-Infinity"]]
    sql = "SELECT " + ", ".join(f"1000.0 / {divisor}" for divisor in range(1, 100))
    assert cluster.run_command("query", sql)["rows"] == [[1000 / i for i in range(1, 100)]]


def test_text_with_long_escapes_is_base64(api: HttpClient, topic: str) -> None:
    api.append_values(topic, ["\0" * 6000, "\0\1", '"\n' * 3000])
    assert api.read_values(topic) == [{"base64": "A" * 8000}, "\0\1", '"\n' * 3000]


def test_administrator_queries_only_an_accepted_fork(tmp_path: Path) -> None:
    with run_cluster(tmp_path, node_count=1, is_secure=True) as cluster:
        cluster.create_topic("orders", 1)
        user = cluster.run_command("user", "create", "planner", "--role=agent", "--read=orders")
        cluster.run_command("fork", "create", "refunds", "--parent=orders", token=user["token"])
        result = cluster.attempt_command("query", "SELECT value FROM refunds")
        assert result.returncode and "fork accept" in result.stdout + result.stderr
        cluster.run_command("fork", "accept", "refunds", "--owner=planner")
        assert cluster.run_command("query", "SELECT value FROM refunds")["rows"] == []


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="docs/known-issues.md")
def test_search_and_query_of_all_partitions_need_no_controller(tmp_path: Path) -> None:
    settings = ["initial_shard_count=7", "balancing_enabled=false"]
    with run_cluster(tmp_path, settings, node_count=7) as cluster:
        cluster.wait_until_healthy()
        victim_ids = cluster.get_status()["controller_replicas"]

        def create_topic_on_other_nodes() -> tuple[str, int] | None:
            name = f"orders_{uuid.uuid4().hex}"
            cluster.create_topic(name, 1)
            [item] = wait_until(lambda: raw.list_known_partitions(name), "the topic's metadata")
            is_spared = set(item.replica_nodes).isdisjoint(victim_ids)
            return (name, item.replica_nodes[0]) if is_spared else None

        with contextlib.closing(RawClient(cluster)) as raw:
            topic, node_id = wait_until(create_topic_on_other_nodes, "a topic on other nodes")
        failover_api = cluster.open_failover_http([node_id])
        failover_api.append_records(topic, [{"key": "k", "value": "shipped"}])
        cluster.kill_nodes(victim_ids)
        failover_api.search_records(topic, key="k", partitions=0)
        api = cluster.open_http(node_id)
        search = api.send_request("GET", f"/v1/topics/{topic}/search", key="k")
        query = send_query(api, f"SELECT count(*) FROM {topic}")
        assert (search.status, query.status) == (200, 200), (search.body, query.body)


def test_stream_fails_if_a_pass_ends_during_its_first_page(tmp_path: Path) -> None:
    """One transaction replaces the range's first and last record, so a complete stream that has
    the first one must have the last. Other low-priority reads slow its page."""
    names, is_done = [f"state-{index}" for index in range(32)], threading.Event()

    def read_pages() -> None:
        query = {"max_value_bytes": 1, "max_bytes": 65_536, "low_priority": "true"}
        while not is_done.is_set():
            with suppress(OSError), api.open_response("GET", load_path, **query) as page:
                page.read()

    def read_keys(name: str) -> list[str]:
        """Returns no key if the stream has failed."""
        path = f"{get_records_path(name)}/stream"
        with (
            suppress(http.client.IncompleteRead, TimeoutError),
            api.open_response("GET", path, end_offset=5, low_priority="true") as stream,
        ):
            if stream.status == 200:
                return [json.loads(line)["key"] for line in stream.read().splitlines()]
        return []

    def read_keys_during_commit(name: str) -> list[str]:
        producer = start_producer(cluster, name)
        producer.begin_transaction()
        for key in ("first", "last"):
            producer.produce(name, "later", key)
        assert producer.flush(TIMEOUT_S) == 0
        time.sleep(1.5)
        commit = threading.Timer(0.1, producer.commit_transaction, [TIMEOUT_S])
        commit.start()
        keys = read_keys(name)
        commit.join()
        return keys

    with run_cluster(tmp_path, node_count=1) as cluster, ThreadPoolExecutor(164) as executor:
        api, load_path = cluster.open_http(1), get_records_path("load")
        for name in ["load", *names]:
            cluster.create_topic(name, 1, *COMPACTION_CONFIGS)
            api.append_records(name, [{"key": "first", "value": "earlier"}])
            for index in range(100 if name == "load" else 3):
                api.append_records(name, [{"key": str(index), "value": "x" * 400_000}])
            api.append_records(name, [{"key": "last", "value": "earlier"}])
        for _ in range(160):
            executor.submit(read_pages)
        try:
            streams = list(executor.map(read_keys_during_commit, names))
        finally:
            is_done.set()
        wait_until(lambda: read_keys(names[0]) == ["0", "1", "2"], "a stream after the pass")
    assert [keys for keys in streams if "first" in keys and "last" not in keys] == []
