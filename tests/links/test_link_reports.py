"""What a link reports of its source's end, configs and compaction."""

import contextlib
import re
from collections.abc import Iterator
from pathlib import Path

import pytest
from confluent_kafka.admin import ConfigResource

from support.cluster import Cluster, run_cluster
from support.links import (
    Link,
    create_topic,
    open_admin,
    open_link,
    open_producer,
    produce_records,
    read_contents,
)
from support.proxy import KafkaProxy
from support.releases import get_release_binary
from support.tcp_proxy import Link as ProxyLink
from support.waiting import TIMEOUT_S, wait_until

COMPACTION = {"cleanup.policy": "compact", "max.compaction.lag.ms": "100"}


@pytest.fixture
def link(second_cluster: Cluster, target: Cluster, name: str) -> Iterator[Link]:
    with open_link(second_cluster, target, name) as link:
        yield link


def alter_topic(cluster: Cluster, name: str, configs: dict[str, str]) -> None:
    options = [f"--config={key}={value}" for key, value in configs.items()]
    cluster.run_text_command("topic", "alter", name, *options)


def write_keys(link: Link, *pairs: tuple[str, str | None]) -> None:
    producer = open_producer(link.source)
    for key, value in pairs:
        producer.produce(link.name, value, key, 0)
    assert producer.flush(TIMEOUT_S) == 0


def wait_for_removal(link: Link, offset: int) -> None:
    def is_removed() -> bool:
        write_keys(link, ("filler", "1"))
        return (0, offset) not in read_contents(link.source, link.name)

    wait_until(is_removed, f"the removal of offset {offset}", interval_s=0.5)


def test_lag_counts_the_records_behind_an_open_transaction(link: Link) -> None:
    create_topic(link.source, link.name)
    link.create()
    link.start_process()
    producer = open_producer(
        link.source, transactional_id=link.name, transaction_timeout_ms=600_000
    )
    producer.init_transactions(TIMEOUT_S)
    producer.begin_transaction()
    producer.produce(link.name, b"open")
    assert producer.flush(TIMEOUT_S) == 0
    link.wait_for_partitions("lag", [1])
    produce_records(link.source, link.name, 20)
    link.wait_for_partitions("lag", [21])
    producer.commit_transaction(TIMEOUT_S)
    link.wait_for_partitions("lag", [0])


def test_local_retention_outlasts_a_change_of_the_source_policy(link: Link) -> None:
    def read_config(key: str) -> str:
        admin, resource = open_admin(link.target), ConfigResource("topic", link.name)
        return admin.describe_configs([resource])[resource].result()[key].value

    create_topic(link.source, link.name, 1, {"retention.ms": "3600000"})
    link.create()
    link.start_process()
    alter_topic(link.target, link.name, {"retention.ms": "7200000"})
    alter_topic(link.source, link.name, {"cleanup.policy": "compact"})
    wait_until(lambda: read_config("cleanup.policy") == "compact", "the policy", interval_s=0.2)
    assert read_config("retention.ms") == "7200000"


def check_stop_after_purge(link: Link, later_policy: str) -> None:
    create_topic(link.source, link.name)
    write_keys(link, ("deleted", "1"), ("kept", "1"))
    link.create()
    link.start_process()
    link.wait_for_equal_contents()
    link.kill_processes()
    alter_topic(link.source, link.name, COMPACTION | {"delete.retention.ms": "100"})
    write_keys(link, ("deleted", None))
    wait_for_removal(link, 2)
    alter_topic(link.source, link.name, {"cleanup.policy": later_policy})
    link.start_process()
    link.wait_for_partitions("state", ["stopped"])
    assert "tombstones" in link.list_partitions("stop_reason")[0]


@pytest.mark.parametrize("later_policy", ["compact", "delete"])
def test_partition_stops_if_the_source_has_purged_a_key_with_new_configs(
    link: Link, later_policy: str
) -> None:
    check_stop_after_purge(link, later_policy)


def test_partition_stops_by_the_new_configs_of_a_source_that_reports_no_purge(
    tmp_path: Path, target: Cluster, name: str
) -> None:
    with (
        run_cluster(tmp_path, binary=get_release_binary("0.4"), node_count=1) as source,
        open_link(source, target, name) as link,
    ):
        check_stop_after_purge(link, "compact")


def test_partition_stops_if_a_source_that_reports_no_purge_has_restored_its_policy(
    tmp_path: Path, target: Cluster, name: str
) -> None:
    with (
        run_cluster(tmp_path, binary=get_release_binary("0.4"), node_count=1) as source,
        open_link(source, target, name) as link,
    ):
        check_stop_after_purge(link, "delete")


def copy_first_keys(link: Link) -> None:
    create_topic(link.source, link.name, 1, COMPACTION)
    write_keys(link, ("deleted", "1"), ("kept", "1"))
    link.create()
    # The copy's own passes would remove the record that a test expects.
    alter_topic(link.target, link.name, {"cleanup.policy": "delete"})
    link.start_process()
    link.wait_for_equal_contents()
    link.wait_for_partitions("state", ["following"])
    link.kill_processes()


def purge_key(link: Link, key: str) -> None:
    """The source's configs are the same afterwards."""
    assert isinstance(link.source, Cluster)
    alter_topic(link.source, link.name, {"delete.retention.ms": "100"})
    _, offset = max(read_contents(link.source, link.name))
    write_keys(link, (key, None))
    wait_for_removal(link, offset + 1)
    alter_topic(link.source, link.name, {"delete.retention.ms": "86400000"})


@pytest.fixture
def old_link(tmp_path: Path, target: Cluster, name: str) -> Iterator[Link]:
    """Its source is of release 0.4, which reports no purge."""
    with (
        run_cluster(tmp_path, binary=get_release_binary("0.4"), node_count=1) as source,
        open_link(source, target, name) as link,
    ):
        yield link


def test_partition_stops_if_a_source_that_reports_no_purge_has_restored_its_tombstone_retention(
    old_link: Link,
) -> None:
    copy_first_keys(old_link)
    purge_key(old_link, "deleted")
    for options in ([], ["--accept-data-loss"]):
        assert "no record with the key of offset 0" in old_link.get_error("cutover")
        old_link.run_command("resume", *options)
    old_link.run_command("cutover")


def test_link_continues_after_a_source_that_reports_no_purge_has_replaced_values(
    old_link: Link,
) -> None:
    copy_first_keys(old_link)
    write_keys(old_link, ("deleted", None), ("kept", "2"), ("kept", "3"))
    wait_for_removal(old_link, 3)
    old_link.run_command("cutover")
    records = read_contents(old_link.target, old_link.name).values()
    values = {key: value for _, key, value, _ in records}
    assert values == {b"deleted": None, b"kept": b"3", b"filler": b"1"}


# The fork is refused if the partition stops within the compacted range.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="docs/known-issues.md")
def test_fork_has_no_key_whose_tombstone_a_stopped_copy_has_missed(old_link: Link) -> None:
    copy_first_keys(old_link)
    purge_key(old_link, "deleted")
    old_link.start_process()
    old_link.wait_for_partitions("state", ["stopped"])
    target, name = old_link.target, old_link.name
    result = target.attempt_command("fork", "create", f"{name}-copy", f"--parent={name}")
    assert result.returncode or (0, 0) not in read_contents(target, f"{name}-copy")


def test_fork_of_a_copy_of_a_copy_among_compacted_records_is_refused(
    link: Link, tmp_path: Path
) -> None:
    name = link.name
    create_topic(link.source, name, 1, COMPACTION)
    write_keys(link, ("account", "first"), ("other", "1"), ("account", "second"))
    wait_for_removal(link, 0)
    alter_topic(link.source, name, {"cleanup.policy": "delete"})
    link.create()
    link.start_process()
    link.wait_for_equal_contents()
    with run_cluster(tmp_path, node_count=1) as third, open_link(link.target, third, name) as last:
        last.create()
        last.start_process()
        last.wait_for_equal_contents()
        result = third.attempt_command(
            "fork", "create", "past", f"--parent={name}", "--offsets=0:2"
        )
        assert "would lack keys" in result.stderr
        third.run_command("fork", "create", "present", f"--parent={name}")


@pytest.mark.parametrize("later_policy", ["compact", "delete"])
def test_fork_among_records_that_the_source_has_compacted_is_refused(
    link: Link, later_policy: str
) -> None:
    def attempt_fork(suffix: str, parent: str, *options: str) -> str:
        arguments = ["fork", "create", f"{link.name}-{suffix}", f"--parent={parent}", *options]
        result = link.target.attempt_command(*arguments)
        return result.stderr if result.returncode else "created"

    create_topic(link.source, link.name, 1, COMPACTION)
    write_keys(link, ("account", "first"), ("other", "1"), ("account", "second"))
    wait_for_removal(link, 0)
    alter_topic(link.source, link.name, {"cleanup.policy": later_policy})
    link.create()
    # The copy's own passes would refuse the point too.
    alter_topic(link.target, link.name, {"cleanup.policy": "delete"})
    link.start_process()
    link.wait_for_partitions("state", ["following"])
    assert attempt_fork("whole", link.name) == "created"
    assert attempt_fork("nested", f"{link.name}-whole") == "created"
    for parent in (link.name, f"{link.name}-whole"):
        assert "would lack keys" in attempt_fork("early", parent, "--offsets=0:2")


def test_source_that_cannot_fetch_by_topic_id_is_refused(link: Link) -> None:
    def lower_fetch_version(response: bytes) -> bytes:
        """In ApiVersions, the entry of key 1 precedes that of key 2."""
        entry = rb"(\x00\x01\x00[\x00-\x04]\x00)[\x0d-\x1f](\x00?\x00\x02\x00)"
        return re.sub(entry, lambda match: match[1] + bytes([12]) + match[2], response, count=1)

    class OldBrokerProxy(KafkaProxy):
        def serve_link(self, link: ProxyLink) -> None:
            self.forward_messages(link, on_response=lower_fetch_version)

    create_topic(link.source, link.name)
    with contextlib.closing(OldBrokerProxy(link.source)) as proxy:
        options = [f"--source={proxy.bootstrap_servers}", f"--topics={link.name}"]
        assert "Kafka 3.1 or later" in link.get_error("create", *options)
