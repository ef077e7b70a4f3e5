#!/usr/bin/env python3
"""Agents append to their own forks with idempotency keys, each until it is refused. Another agent's
first keyed append is then refused too.

--control: only one agent reaches its limit.
"""

import contextlib
import uuid
from concurrent.futures import ThreadPoolExecutor

from known_support import log_message, run_scenario

CONNECTION_COUNT = 24


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    names = [f"agent{index}" for index in range(2 if is_control else 14)]
    tokens = {
        name: cluster.run_json("user", "create", name, "--role=agent", "--read=orders")["token"]
        for name in names
    }
    for name in names:
        cluster.token = tokens[name]
        cluster.run_json("fork", "create", name, "--parent=orders")

    def append_until_refusal(name, max_count=100_000):
        """Returns the number of stored appends."""
        path, stored_count = f"/v1/topics/{name}/partitions/0/records", 0
        with contextlib.closing(cluster.open_http(1, 60)) as connection:
            while stored_count < max_count:
                body, headers = {"records": [{"value": "v"}]}, {"Idempotency-Key": uuid.uuid4().hex}
                status, reply = cluster.send_http(
                    1, "POST", path, body, headers, tokens[name], connection=connection
                )
                if status == 429 and "idempotency" in str(reply).lower():
                    break
                assert status in (200, 201, 429, 503), f"append to {name}: {status} {reply}"
                stored_count += status < 300
        return stored_count

    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        for name in names[:-1]:
            key_count = sum(executor.map(append_until_refusal, [name] * CONNECTION_COUNT))
            log_message(f"{name} holds {key_count} keys")
    stored_count = append_until_refusal(names[-1], 10)
    return stored_count < 10, f"{stored_count} of another agent's first 10 appends were stored"


run_scenario(run_test, storage_count=1, is_secure=True, settings=["initial_shard_count=1"])
