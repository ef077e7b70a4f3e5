"""No pass removes a record after the answer to a change of `cleanup.policy`."""

import os
import threading
import time
from pathlib import Path

import confluent_kafka

from support.cluster import run_cluster
from support.http import get_records_path
from support.usage import sum_metric
from support.waiting import TIMEOUT_S, wait_until

LARGE_VALUE_BYTES = 12 << 20
OBSERVATION_S = 4


def test_no_pass_completes_after_the_policy_is_changed_back(tmp_path: Path) -> None:
    with run_cluster(tmp_path, ["balancing_enabled=false", "memory_limit_mb=1024"]) as cluster:
        cluster.create_topic("events", 3)
        cluster.create_topic("state", 1, f"max.message.bytes={16 << 20}")
        api, stop_event = cluster.open_failover_http(), threading.Event()
        api.append_records("state", [{"key": "balance", "value": str(i)} for i in range(20)])
        config = {"bootstrap.servers": cluster.bootstrap_servers, "enable.idempotence": True}
        producer = confluent_kafka.Producer(config | {"message.max.bytes": 16 << 20})
        # The pass's last entry then waits for the admission of the one before it.
        for index in range(3):
            producer.produce("state", os.urandom(LARGE_VALUE_BYTES), f"large-{index}")
            assert producer.flush(TIMEOUT_S) == 0

        def append_events() -> None:
            """Fork work is paced only while production is active."""
            client = cluster.open_failover_http()
            while not stop_event.wait(0.05):
                for partition in range(3):
                    client.append_values("events", ["event"], partition)

        def get_first_offset() -> int:
            page = api.fetch_json("GET", get_records_path("state"), limit=1)
            return page["records"][0]["offset"]

        thread = threading.Thread(target=append_events)
        thread.start()
        try:
            time.sleep(2)
            configs = ["--config=cleanup.policy=compact", "--config=max.compaction.lag.ms=100"]
            cluster.run_command("topic", "alter", "state", *configs)
            metric = "compaction_written_bytes_total"
            wait_until(
                lambda: sum_metric(cluster.nodes, metric) >= 2 * LARGE_VALUE_BYTES,
                "the pass",
                interval_s=0.01,
            )
            time.sleep(0.05)
            cluster.run_command("topic", "alter", "state", "--config=cleanup.policy=delete")
            expected_offset = get_first_offset()
            time.sleep(OBSERVATION_S)
            assert get_first_offset() == expected_offset
        finally:
            stop_event.set()
            thread.join()
