#!/usr/bin/env python3
"""One caller sends 65,536 keyed HTTP appends to a shard, which is 18 a second for an hour. Its
first key is then replaced once it is two minutes old, and a retry with that key is stored again
without any sign.

--control: 1,000 appends instead of 65,536.
"""

import multiprocessing
import threading
import time
import uuid

from known_support import run_scenario, wait_until

PATH = "/v1/topics/orders/partitions/0/records"
PROCESS_COUNT, THREAD_COUNT = 2, 32


def send_appends(cluster, count):
    def run_thread():
        connection = cluster.open_http(1)
        for _ in range(count):
            headers = {"Idempotency-Key": uuid.uuid4().hex}
            while cluster.send_http(
                1, "POST", PATH, {"records": [{"value": "x"}]}, headers, connection=connection
            )[0] not in (200, 201):
                time.sleep(1)

    threads = [threading.Thread(target=run_thread) for _ in range(THREAD_COUNT)]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)

    def send_payment():
        return cluster.call_http(
            "POST", PATH, {"records": [{"value": "payment"}]}, {"Idempotency-Key": "payment-1"}
        )

    first_reply, first_time = send_payment(), time.monotonic()
    count = (1024 if is_control else 65_536) // (PROCESS_COUNT * THREAD_COUNT)
    workers = [
        multiprocessing.get_context("fork").Process(
            target=send_appends, args=(cluster, count), daemon=True
        )
        for _ in range(PROCESS_COUNT)
    ]
    for worker in workers:
        worker.start()
        cluster.cleanup.callback(worker.kill)
    wait_until(
        lambda: not any(worker.is_alive() for worker in workers),
        200,
        "all appends are acknowledged",
    )
    time.sleep(max(0, first_time + 125 - time.monotonic()))
    cluster.append_records("orders", 0, ["x"])
    retry_reply, age_s = send_payment(), round(time.monotonic() - first_time)
    copy_count = cluster.read_values("orders").count("payment")
    return (
        copy_count > 1,
        f"first reply {first_reply}; retry after {age_s} s {retry_reply}; the record is "
        f"stored {copy_count} times",
    )


run_scenario(run_test, storage_count=1, settings=["initial_shard_count=1"])
