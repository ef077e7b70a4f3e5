"""A link that cannot follow its source says why."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from support.backups import back_up_cluster, restore_cluster
from support.cluster import Cluster
from support.links import (
    Link,
    commit_offsets,
    create_topic,
    delete_records,
    fetch_offset,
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


@pytest.mark.parametrize("is_restored", [True, False])
def test_link_stops_after_its_source_is_restored_or_replaced(
    tmp_path: Path, target: Cluster, name: str, is_restored: bool
) -> None:
    directory, topics = tmp_path / "source", [name, f"{name}-other"]
    with (
        contextlib.closing(Cluster(tmp_path, {})) as source,
        open_link(source, target, name) as link,
    ):

        def create_topics() -> None:
            source.initialize()
            for topic in topics:
                source.create_topic(topic, 1)
                produce_records(source, topic, 1)

        source.create_nodes(1)
        source.nodes[1].update_settings(data_dir=directory / "node-1")
        create_topics()
        create = ["create", f"--source={source.bootstrap_servers}"]
        link.run_command(*create, f"--topics={','.join(topics)}")
        link.start_process()
        link.wait_for_partitions("end_offset", [1, 1])

        source.stop_nodes([1])
        if is_restored:
            restore_cluster(directory, back_up_cluster(directory))
            source.restart_nodes([1])
        else:
            shutil.rmtree(directory)
            create_topics()
        link.wait_for_partitions("state", ["stopped", "stopped"])
        assert all("another ID" in reason for reason in link.list_partitions("stop_reason"))

        target.run_command("topic", "drop", name)
        create += [f"--topics={name}", "--reuse-name"]
        if not is_restored:
            assert "first drop all topics" in link.get_error(*create)
            link.kill_processes()
            target.run_command("topic", "drop", topics[1])
        link.run_command(*create)
        link.start_process()
        wait_until(lambda: "following" in link.list_partitions("state"), "the new copy")


def test_resume_accepts_no_later_loss(link: Link) -> None:
    source, name = link.source, link.name
    create_topic(source, name)
    produce_records(source, name, 10)
    link.create()
    link.start_process()
    link.wait_for_partitions("end_offset", [10])
    link.kill_processes()
    produce_records(source, name, 10)
    delete_records(source, name, 0, 15)
    # The open transaction keeps the copy from catching up.
    producer = open_producer(source, transactional_id=name, transaction_timeout_ms=600_000)
    producer.init_transactions(TIMEOUT_S)
    producer.begin_transaction()
    producer.produce(name, b"open")
    assert producer.flush(TIMEOUT_S) == 0
    link.start_process()
    link.wait_for_partitions("state", ["stopped"])
    link.run_command("resume", "--accept-data-loss")
    link.wait_for_partitions("end_offset", [20])

    link.kill_processes()
    producer.commit_transaction(TIMEOUT_S)
    produce_records(source, name, 10)
    wait_until(lambda: (0, 25) in read_contents(source, name), "the transaction's marker")
    delete_records(source, name, 0, 25)
    link.start_process()
    wait_until(
        lambda: (
            link.list_partitions("state") == ["stopped"]
            or (link.list_partitions("end_offset")[0] or 0) > 20
        ),
        "the link's next read",
    )
    assert "deleted the offsets 20 to 24" in str(link.list_partitions("stop_reason"))


def test_resume_accepts_no_later_loss_within_a_backlog(
    second_cluster: Cluster, target: Cluster, name: str
) -> None:
    source, last_value = second_cluster, b"the last record of the backlog"

    class BacklogProxy(KafkaProxy):
        """Delivers no response with `last_value`, so the copy cannot catch up."""

        def serve_link(self, link: ProxyLink) -> None:
            self.forward_messages(
                link, on_response=lambda frame: link.close() if last_value in frame else frame
            )

    create_topic(source, name)
    produce_records(source, name, 10)
    with contextlib.closing(BacklogProxy(source)) as proxy, open_link(source, target, name) as link:
        link.run_command("create", f"--source={proxy.bootstrap_servers}", f"--topics={name}")
        link.start_process()
        link.wait_for_partitions("end_offset", [10])
        link.kill_processes()
        # The offsets 15 to 29 exceed the 2 MiB of a partition in one fetch.
        producer = open_producer(source)
        for value in [b"deleted"] * 5 + [os.urandom(500_000) for _ in range(15)] + [last_value]:
            producer.produce(name, value)
            assert producer.flush(TIMEOUT_S) == 0
        delete_records(source, name, 0, 15)
        link.start_process()
        link.wait_for_partitions("state", ["stopped"])
        link.run_command("resume", "--accept-data-loss")
        wait_until(lambda: (link.list_partitions("end_offset")[0] or 0) > 15, "the next read")

        link.kill_processes()
        produce_records(source, name, 10)
        delete_records(source, name, 0, 31)
        link.start_process()
        wait_until(
            lambda: (
                link.list_partitions("state") == ["stopped"]
                or (link.list_partitions("end_offset")[0] or 0) > 30
            ),
            "the link's next read",
        )
        assert "to 30 before they were copied" in str(link.list_partitions("stop_reason"))


def start_failing_offset_rounds(link: Link) -> None:
    source, name, other_topic = link.source, link.name, f"{link.name}-other"
    for topic in (name, other_topic):
        create_topic(source, topic)
    produce_records(source, name, 10)
    link.create(f"--topics={other_topic}")
    admin = open_admin(source)
    admin.delete_topics([other_topic])[other_topic].result()
    commit_offsets(source, name, name, {0: 5})
    link.start_process()
    wait_until(lambda: link.run_command("status").get("offsets_error"), "the error", interval_s=0.2)


def test_command_of_release_0_4_shows_a_status_with_an_offsets_error(link: Link) -> None:
    arguments = [get_release_binary("0.4"), "link", "status", link.name]
    start_failing_offset_rounds(link)
    arguments += ["--bootstrap-server", link.target.bootstrap_servers]
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert link.name in result.stdout, result.stderr


def test_status_shows_why_group_offsets_are_not_copied(link: Link) -> None:
    target, name, other_topic = link.target, link.name, f"{link.name}-other"
    start_failing_offset_rounds(link)
    assert "Group offsets are not copied: " in target.run_text_command("link", "status", name)
    assert any(f"the link {name} " in text for text in target.get_status()["problems"])

    target.run_command("topic", "drop", other_topic)
    wait_until(lambda: fetch_offset(target, name, name) == 5, "the offset", interval_s=0.2)
    wait_until(lambda: not link.run_command("status").get("offsets_error"), "the error's removal")
