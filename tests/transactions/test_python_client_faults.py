"""The transactional producers of kafka-python and aiokafka under faults."""

import asyncio
import contextlib
import threading

import aiokafka
import kafka
import pytest

from support.cluster import Cluster
from support.proxy import HookProxy
from support.tcp_proxy import Link
from support.waiting import TIMEOUT_S

FIND_COORDINATOR, API_VERSIONS, END_TXN = 10, 18, 26
COMMIT_TIMEOUT_S = 8
KNOWN_ISSUE = "see docs/known-issues.md"


@pytest.mark.xfail(strict=True, raises=aiokafka.errors.KafkaError, reason=KNOWN_ISSUE)
def test_aiokafka_starts_after_a_lost_coordinator_lookup(cluster: Cluster, name: str) -> None:
    def lose_lookup(link: Link, _: bytes) -> None:
        proxy.hooks = {}
        link.close()

    async def start_producer() -> None:
        producer = aiokafka.AIOKafkaProducer(
            bootstrap_servers=proxy.bootstrap_servers, transactional_id=name
        )
        try:
            await asyncio.wait_for(producer.start(), TIMEOUT_S)
        finally:
            await producer.client.close()

    with contextlib.closing(HookProxy(cluster)) as proxy:
        proxy.hooks = {FIND_COORDINATOR: lose_lookup}
        asyncio.run(start_producer())


# The refusal can meet another connection than the one to the coordinator.
@pytest.mark.xfail(strict=False, reason=KNOWN_ISSUE)
def test_kafka_python_commits_after_a_refused_connection(cluster: Cluster, topic: str) -> None:
    def refuse_connection(link: Link, _: bytes) -> None:
        proxy.hooks = {}
        link.close()

    def lose_commit(link: Link, _: bytes) -> None:
        proxy.hooks = {API_VERSIONS: refuse_connection}
        link.close()

    def commit_transaction() -> None:
        with contextlib.suppress(kafka.errors.KafkaError):
            producer.commit_transaction()
            has_committed.set()

    has_committed = threading.Event()
    with contextlib.ExitStack() as stack:
        proxy = stack.enter_context(contextlib.closing(HookProxy(cluster)))
        producer = kafka.KafkaProducer(
            bootstrap_servers=proxy.bootstrap_servers, transactional_id=topic
        )
        stack.callback(producer.close, 0)
        producer.init_transactions()
        producer.begin_transaction()
        producer.send(topic, b"order").get(TIMEOUT_S)
        proxy.hooks = {END_TXN: lose_commit}
        threading.Thread(target=commit_transaction, daemon=True).start()
        assert has_committed.wait(COMMIT_TIMEOUT_S)
