"""A promotion that is delayed in the network takes no record that followed it."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import forklog
import pytest

from support.backups import run_checked_tool
from support.clients import ConfluentClient
from support.cluster import Cluster
from support.http import HttpClient
from support.proxy import KafkaProxy
from support.tcp_proxy import Link, Proxy
from support.waiting import TIMEOUT_S

PARTITIONS = range(3)


class PromotionDelay(Proxy):
    def __init__(self, *arguments: Cluster) -> None:
        self.has_request, self.is_released = threading.Event(), threading.Event()
        super().__init__(*arguments)

    def delay_promotion(self, request: bytes) -> bytes:
        if b'"dry_run"' in request:
            self.has_request.set()
            self.is_released.wait(TIMEOUT_S)
        return request

    def serve_link(self, link: Link) -> None:
        self.forward_messages(link, self.delay_promotion)


class KafkaPromotionDelay(PromotionDelay, KafkaProxy):
    pass


def append_keyed_values(api: HttpClient, fork: str, value: str, partitions: range) -> None:
    for index in partitions:
        api.append_records(fork, [{"key": f"{value}-{index}", "value": value}], index)


@pytest.mark.parametrize("interface", ["command", "python"])
def test_delayed_promotion_takes_no_record_that_followed_it(
    cluster: Cluster,
    confluent: ConfluentClient,
    api: HttpClient,
    name: str,
    fork: str,
    interface: str,
) -> None:
    confluent.create_topic(name, len(PARTITIONS), {"fork.promote.enable": "true"})
    api.create_fork(fork, name, mode="continuous")
    append_keyed_values(api, fork, "promoted", range(1))
    api.fetch_json("POST", f"/v1/forks/{fork}/promote")
    append_keyed_values(api, fork, "reviewed", range(1, 2))
    proxy = KafkaPromotionDelay(cluster) if interface == "command" else PromotionDelay()

    def promote_fork() -> None:
        if isinstance(proxy, KafkaProxy):
            run_checked_tool("fork", "promote", fork, "--bootstrap-server", proxy.bootstrap_servers)
        else:
            address = proxy.add_listener(api.address)
            with forklog.Client(
                cluster.bootstrap_servers, client_id="service", http_address=address
            ) as client:
                client.get_fork(fork).promote_records()

    with contextlib.closing(proxy), ThreadPoolExecutor() as executor:
        promotion = executor.submit(promote_fork)
        assert proxy.has_request.wait(TIMEOUT_S)
        append_keyed_values(api, fork, "later", PARTITIONS)
        proxy.is_released.set()
        promotion.result()
    assert [api.read_values(name, index) for index in PARTITIONS] == [
        ["promoted"],
        ["reviewed"],
        [],
    ]
    assert cluster.run_command("fork", "promote", fork)["promoted_record_count"] == 5
