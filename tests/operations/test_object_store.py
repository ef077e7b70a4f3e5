"""History in MinIO, with stock clients. The simulator covers the races and the long outages."""

import contextlib
import json
import os
import random
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

import confluent_kafka
import pytest

from support.backups import back_up_cluster, restore_cluster
from support.clients import ConfluentClient, KafkaPythonClient, Record
from support.cluster import Cluster, get_binary, run_cluster
from support.http import HttpClient, create_random_value, get_records_path
from support.object_store import (
    BUCKET,
    Fault,
    FaultProxy,
    LoopbackServer,
    QuietHandler,
    find_free_port,
    find_minio,
    run_minio,
)
from support.raw import ErrorCode, RawClient, build_batch, is_retriable
from support.usage import sum_metric, wait_until_evicted
from support.waiting import TIMEOUT_S, wait_until

PREFIX = "clusters/first"
URL = f"s3://{BUCKET}/{PREFIX}"
SETTINGS = ["initial_shard_count=2", "segment_size_kb=64", "object_deletion_delay_ms=0"]
EVICTED = {"local.retention.ms": "0"}


@pytest.fixture(scope="module")
def proxy(tmp_path_factory: pytest.TempPathFactory) -> Iterator[FaultProxy]:
    binary = find_minio() or pytest.skip("MinIO is not installed; see scripts/test")
    with (
        run_minio(binary, tmp_path_factory.mktemp("minio")) as store,
        FaultProxy(store) as proxy,
        mock.patch.dict(os.environ, proxy.create_environment(), clear=True),
    ):
        yield proxy


@pytest.fixture(autouse=True)
def remove_faults(proxy: FaultProxy) -> None:
    proxy.faults, proxy.delay_s = [None], 0


@pytest.fixture(scope="module")
def cluster(proxy: FaultProxy, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    settings = [*SETTINGS, f"object_store_url={URL}", "object_manifest_chunks=2"]
    with run_cluster(tmp_path_factory.mktemp("objects"), settings, replay_node_count=1) as cluster:
        wait_until(lambda: not cluster.get_status()["problems"], "the store to be usable")
        yield cluster


@pytest.fixture
def confluent(cluster: Cluster) -> ConfluentClient:
    return ConfluentClient(cluster.storage_bootstrap_servers)


def wait_for_problem(cluster: Cluster, expected: str) -> None:
    wait_until(lambda: expected in str(cluster.get_status()["problems"]), expected, interval_s=0.2)


def produce_records(client: ConfluentClient, topic: str, batch_count: int) -> list[Record]:
    """Each batch fills a segment. A record's key is its value's first 16 bytes."""
    config = {"enable.idempotence": True, "compression.type": "lz4", "linger.ms": 1000}
    producer = confluent_kafka.Producer({"bootstrap.servers": client.bootstrap_servers, **config})
    records: list[Record] = []

    def record_outcome(error: object, message: Any) -> None:
        assert error is None
        records.append(Record(0, message.offset(), message.value()))

    for _ in range(batch_count):
        for _ in range(100):
            value = random.randbytes(1000).hex().encode()
            producer.produce(topic, value, value[:16], 0, on_delivery=record_outcome)
        assert producer.flush(TIMEOUT_S) == 0
    return records


def create_evicted_topic(cluster: Cluster, client: ConfluentClient, name: str) -> None:
    """Returns when the first of its 2 MB of records are only in the store."""
    min_bytes = sum_metric(cluster.storage_nodes, "object_written_bytes") + 1_000_000
    client.create_topic(name, configs=EVICTED)
    produce_records(client, name, 10)
    wait_until(
        lambda: sum_metric(cluster.storage_nodes, "object_written_bytes") > min_bytes, "uploads"
    )
    wait_until_evicted(cluster)


def test_evicted_history_is_read_pinned_and_deleted(
    cluster: Cluster, proxy: FaultProxy, confluent: ConfluentClient, name: str, fork: str
) -> None:
    confluent.create_topic(name, configs=EVICTED)
    assert confluent.describe_configs(name)["local.retention.ms"] == "0"
    expected = produce_records(confluent, name, 30)
    wait_until_evicted(cluster)
    stored_bytes = sum(proxy.store.list_objects(PREFIX).values())
    # The values take 6 MB before compression.
    assert 3_000_000 < stored_bytes < 6_000_000
    assert sum_metric(cluster.storage_nodes, "object_written_bytes") < 1.01 * stored_bytes
    # MinIO confirms the checksum of each upload.
    assert sum_metric(cluster.storage_nodes, "object_read_bytes") < stored_bytes / 2
    proxy.delay_s = 0.03
    assert confluent.read_topic(name) == expected
    assert KafkaPythonClient(confluent.bootstrap_servers).read_topic(name) == expected

    confluent.create_fork(fork, name, offsets="0:1050")
    confluent.delete_topic(name)
    [replay_node] = cluster.replay_nodes.values()
    cluster.kill_nodes([replay_node.node_id])
    shutil.rmtree(replay_node.data_dir)
    cluster.restart_nodes([replay_node.node_id])
    wait_until(lambda: not cluster.get_status()["problems"], "clients to be routed to it")
    sent_bytes = sum_metric(cluster.storage_nodes, "replay_sent_bytes")
    assert ConfluentClient(cluster.bootstrap_servers).read_topic(fork) == expected[:1050]
    assert sum_metric(cluster.replay_nodes, "object_read_bytes") > 1_050_000
    assert sum_metric(cluster.storage_nodes, "replay_sent_bytes") == sent_bytes

    confluent.delete_topic(fork)
    wait_until(lambda: not proxy.store.list_objects(PREFIX), "all objects to be deleted")


def test_search_by_key_reads_only_the_filters_and_one_block(
    cluster: Cluster, confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(name, configs=EVICTED)
    expected = produce_records(confluent, name, 40)[333]
    wait_until_evicted(cluster)
    for node in [cluster.storage_nodes[1], cluster.get_node()]:
        pages = HttpClient(node.http_address).search_pages(name, key=expected.value[:16].decode())
        assert [record["offset"] for page in pages for record in page["records"]] == [333]
        # The write cache holds up to 512 KiB, which have no filter.
        assert sum(page["scanned_bytes"] for page in pages) < 1_500_000
    confluent.delete_topic(name)


def test_faults_of_the_store_lose_no_record_and_leak_no_object(
    cluster: Cluster, proxy: FaultProxy, confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(name, configs=EVICTED)
    expected = []
    for fault in Fault:
        proxy.faults = [fault, None]
        expected += produce_records(confluent, name, 4)
        wait_until(lambda fault=fault: proxy.fault_counts[fault] >= 2, f"requests with {fault}")
    proxy.faults = [None]
    wait_until_evicted(cluster)
    proxy.faults = [*Fault, *[None] * 10]
    assert confluent.read_topic(name) == expected
    proxy.faults = [None]
    confluent.delete_topic(name)
    wait_until(lambda: not proxy.store.list_objects(PREFIX), "all objects to be deleted")


def test_production_continues_during_an_outage_that_the_status_names(
    cluster: Cluster, proxy: FaultProxy, confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(name, configs=EVICTED)
    proxy.faults = [Fault.EXPIRED_TOKEN]
    expected = produce_records(confluent, name, 10)
    cluster.kill_nodes(cluster.storage_nodes)
    cluster.restart_nodes(cluster.storage_nodes)
    wait_for_problem(cluster, "ExpiredToken")
    wait_until(lambda: cluster.get_status()["object_store"]["upload_lag_ms"] >= 1000, "upload lag")
    assert sum_metric(cluster.storage_nodes, "object_pending_bytes") > 3 * 1_500_000
    assert confluent.read_topic(name) == expected
    proxy.faults = [None]
    wait_until_evicted(cluster)
    wait_until(lambda: not cluster.get_status()["problems"], "the problems to end")


def test_first_batch_of_an_epoch_needs_no_evicted_record(
    cluster: Cluster, proxy: FaultProxy, confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(name, configs=EVICTED)
    with (
        mock.patch.object(cluster, "nodes", cluster.storage_nodes),
        contextlib.closing(RawClient(cluster)) as raw,
    ):
        producer_id = raw.allocate_producer_id()
        stored = build_batch([random.randbytes(1000) for _ in range(100)], producer_id)
        assert raw.connect_leader(name).produce_batch(name, stored).base_offset == 0
        produce_records(confluent, name, 10)
        wait_until(lambda: sum_metric(cluster.storage_nodes, "object_written_bytes"), "uploads")
        wait_until_evicted(cluster)
        proxy.faults = [Fault.EXPIRED_TOKEN]
        batch = build_batch([b"backfill"], producer_id, epoch=1, timestamps=[1])
        assert raw.connect_leader(name).produce_batch(name, batch).base_offset == 1100


def test_new_epoch_cannot_repeat_the_middle_of_an_evicted_batch(
    cluster: Cluster, proxy: FaultProxy, confluent: ConfluentClient, name: str
) -> None:
    confluent.create_topic(name, configs=EVICTED)
    with contextlib.closing(RawClient(cluster)) as raw:
        producer_id, values = raw.allocate_producer_id(), [random.randbytes(1000) for _ in range(9)]
        stored = build_batch(values, producer_id, timestamps=range(9))
        assert raw.connect_leader(name).produce_batch(name, stored).base_offset == 0
        produce_records(confluent, name, 10)
        wait_until(lambda: sum_metric(cluster.storage_nodes, "object_written_bytes"), "uploads")
        wait_until_evicted(cluster)
        resent = build_batch(values[4:5], producer_id, epoch=1, timestamps=[4])
        proxy.faults = [Fault.EXPIRED_TOKEN]
        with (
            mock.patch.object(cluster, "nodes", cluster.storage_nodes),
            contextlib.closing(RawClient(cluster)) as storage,
        ):
            assert is_retriable(storage.connect_leader(name).produce_batch(name, resent).error_code)
        proxy.faults = [None]
        assert confluent.read_topic(name)[4].value == values[4]
        result = raw.connect_leader(name).produce_batch(name, resent)
        assert result.error_code == ErrorCode.INVALID_RECORD


def test_failed_read_omits_the_response_of_the_store(
    cluster: Cluster, proxy: FaultProxy, confluent: ConfluentClient, name: str
) -> None:
    create_evicted_topic(cluster, confluent, name)
    proxy.faults = [Fault.EXPIRED_TOKEN]
    client = HttpClient(cluster.storage_nodes[1].http_address)
    response = client.send_request("GET", get_records_path(name), offset=0)
    proxy.faults = [None]
    confluent.delete_topic(name)
    assert response.status == 503
    text = response.body.decode()
    assert not [secret for secret in ["ExpiredToken", PREFIX, "127.0.0.1"] if secret in text]
    assert "a read from the object store failed" in text


def test_read_that_outlasts_its_records_reports_no_damage(
    cluster: Cluster, proxy: FaultProxy, confluent: ConfluentClient, name: str
) -> None:
    create_evicted_topic(cluster, confluent, name)
    client = HttpClient(cluster.storage_nodes[1].http_address)
    proxy.delay_s = 7
    with ThreadPoolExecutor(1) as executor:
        read = executor.submit(client.send_request, "GET", get_records_path(name), offset=0)
        time.sleep(0.5)
        proxy.delay_s = 0
        confluent.delete_topic(name)
        response = read.result()
    # A slow deletion lets the read succeed.
    assert response.status in {200, 404, 503}
    assert b"is missing" not in response.body


def run_check(data_directory: Path, url: str, **variables: str | None) -> str:
    """Returns the error of `server --check`. A variable that is `None` is unset."""
    command = [get_binary(), "server", "--check", "--data-dir", data_directory]
    environment = {key: value for key, value in {**os.environ, **variables}.items() if value}
    command += ["--set", f"object_store_url={url}"]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    errors = [line for line in result.stderr.splitlines() if line.startswith("error")]
    assert (result.returncode == 0) == (not errors)
    return "".join(errors)


def test_check_names_a_wrong_setting(cluster: Cluster, proxy: FaultProxy, tmp_path: Path) -> None:
    url = f"s3://{BUCKET}/unused"
    assert run_check(tmp_path, url) == ""
    assert proxy.store.list_objects("unused") == {}
    assert "SignatureDoesNotMatch" in run_check(tmp_path, url, AWS_SECRET_ACCESS_KEY="wrong")
    assert "check the AWS_* credentials" in run_check(tmp_path, url, AWS_ACCESS_KEY_ID="wrong")
    assert "SecretAccessKey" in run_check(tmp_path, url, AWS_SECRET_ACCESS_KEY=None)
    assert "check that the bucket exists" in run_check(tmp_path, "s3://absent/prefix")
    closed_endpoint = f"http://127.0.0.1:{find_free_port()}"
    assert "Connection refused" in run_check(tmp_path, url, AWS_ENDPOINT_URL=closed_endpoint)
    assert "must start with" in run_check(tmp_path, url, AWS_ENDPOINT_URL=proxy.store.address)
    assert "belongs to another cluster" in run_check(tmp_path, URL)
    (tmp_path / "file").touch()
    assert "Not a directory" in run_check(tmp_path, f"file://{tmp_path}/file/objects")
    for malformed in ["bucket", "s3://", "s3://bucket//x", "file://relative", "gs://bucket/x"]:
        assert "must be s3://BUCKET/PREFIX" in run_check(tmp_path, malformed)
    error = run_check(tmp_path, "s3://key:hidden@bucket")
    assert "must not contain @" in error
    assert "hidden" not in error


def test_rotated_credentials_take_effect_without_a_restart(
    proxy: FaultProxy, tmp_path: Path
) -> None:
    credentials = {
        "AccessKeyId": "revoked",
        "SecretAccessKey": "revoked",
        "SessionToken": "revoked",
    }
    credentials["Expiration"] = "2000-01-01T00:00:00Z"

    class CredentialHandler(QuietHandler):
        def do_GET(self) -> None:
            self.send_text(200, json.dumps({**credentials, "Token": credentials["SessionToken"]}))

    (tmp_path / "token").write_text("token")
    with LoopbackServer(CredentialHandler) as provider, mock.patch.dict(os.environ):
        os.environ["AWS_CONTAINER_CREDENTIALS_FULL_URI"] = provider.url
        os.environ["AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"] = str(tmp_path / "token")
        del os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
        with run_cluster(
            tmp_path, [*SETTINGS, f"object_store_url=s3://{BUCKET}/second"]
        ) as cluster:
            wait_for_problem(cluster, "<Code>Invalid")
            credentials.update(proxy.store.create_temporary_credentials())
            wait_until(lambda: not cluster.get_status()["problems"], "the store to be usable")


def test_restored_cluster_deletes_nothing_until_it_claims_the_directory(
    tmp_path: Path, name: str
) -> None:
    def list_objects() -> list[str]:
        return sorted(name for _, _, names in os.walk(tmp_path / "objects") for name in names)

    with run_cluster(
        tmp_path, [*SETTINGS, f"object_store_url=file://{tmp_path}/objects"]
    ) as cluster:
        client = ConfluentClient(cluster.bootstrap_servers)
        client.create_topic(name, configs=EVICTED)
        expected = produce_records(client, name, 10)
        wait_until_evicted(cluster)
        cluster.kill_nodes(cluster.nodes)
        restore_cluster(cluster.directory, back_up_cluster(cluster.directory))
        cluster.restart_nodes(cluster.nodes)
        wait_for_problem(cluster, "forklog cluster claim-objects")
        assert client.read_topic(name) == expected
        objects = list_objects()
        client.delete_topic(name)
        wait_until(lambda: sum_metric(cluster.nodes, "unused_objects"), "unused objects")
        assert sum_metric(cluster.nodes, "object_store_unusable") == 3
        assert list_objects() == objects
        cluster.run_command("cluster", "claim-objects")
        wait_until(lambda: list_objects() == ["owner"], "all objects to be deleted")


def test_sweep_deletes_the_staged_file_of_a_killed_upload(tmp_path: Path, name: str) -> None:
    with run_cluster(
        tmp_path, [*SETTINGS, f"object_store_url=file://{tmp_path}/objects"]
    ) as cluster:
        client = ConfluentClient(cluster.bootstrap_servers)
        client.create_topic(name, configs=EVICTED)
        expected = produce_records(client, name, 3)
        wait_until(lambda: list(tmp_path.glob("objects/*/*/*-*")), "an object")
        path = next(tmp_path.glob("objects/*/*/*-*"))
        staged_path = path.with_name(f"{path.name[:8]}-{'0' * 16}#1")
        staged_path.write_bytes(b"partial content")
        wait_until(lambda: not staged_path.exists(), "the staged file to be deleted")
        assert client.read_topic(name) == expected


def test_takeover_writes_the_owner_conditionally(cluster: Cluster, proxy: FaultProxy) -> None:
    proxy.owner_write_conditions.clear()
    cluster.run_command("cluster", "claim-objects")
    assert proxy.owner_write_conditions
    assert None not in proxy.owner_write_conditions
    wait_until(lambda: not cluster.get_status()["problems"], "the store to be usable")


class WriteRefusingProxy(FaultProxy):
    refuses_writes = False

    def choose_fault(self, method: str) -> Fault | None:
        return Fault.EXPIRED_TOKEN if self.refuses_writes and method == "PUT" else None


def test_leader_that_cannot_write_a_manifest_hands_over(
    proxy: FaultProxy, tmp_path: Path, name: str
) -> None:
    settings = ["initial_shard_count=1", "segment_size_kb=64", "object_manifest_chunks=8"]
    with contextlib.ExitStack() as stack:
        url = f"s3://{BUCKET}/{name}"
        cluster = stack.enter_context(run_cluster(tmp_path, [*settings, f"object_store_url={url}"]))
        raw, proxies = stack.enter_context(contextlib.closing(RawClient(cluster))), {}
        cluster.kill_nodes(cluster.nodes)
        for node_id, node in cluster.nodes.items():
            proxies[node_id] = stack.enter_context(WriteRefusingProxy(proxy.store))
            node.environment = proxies[node_id].create_environment()
        cluster.restart_nodes(cluster.nodes)
        client = ConfluentClient(cluster.bootstrap_servers)
        client.create_topic(name, configs=EVICTED)
        wait_until(lambda: not cluster.get_status()["problems"], "the store to be usable")
        produce_records(client, name, 1)
        wait_until(lambda: proxy.store.list_objects(name), "an upload")
        proxies[raw.find_leader(name)].refuses_writes = True
        magics: dict[str, bytes] = {}

        def append_and_find_manifest() -> bool:
            cluster.open_failover_http().append_values(name, [create_random_value(100_000)])
            for key, length in proxy.store.list_objects(name).items():
                # The object of a probe is shorter, and is deleted at once.
                if key not in magics and length > 8:
                    magics[key] = proxy.store.send_request("GET", f"/{BUCKET}/{key}")[:8]
            return b"FLOGMNFT" in magics.values()

        wait_until(append_and_find_manifest, "a manifest", 45, interval_s=0.2)
