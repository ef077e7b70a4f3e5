#!/usr/bin/env python3
"""Agents append to their own forks with idempotency keys, each until it is refused. Another agent's
first keyed append is then refused too.

--control: only one agent reaches its limit.
"""

import contextlib
import json
import uuid
from concurrent.futures import ThreadPoolExecutor

from support.cluster import Cluster
from support.http import get_records_path
from support.scenario import Verdict, log_message, run_scenario

CONNECTION_COUNT = 24
BODY = json.dumps({"records": [{"value": "v"}]})


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    cluster.create_topic("orders", 1)
    names = [f"agent{index}" for index in range(2 if is_control else 14)]
    tokens = {
        name: cluster.run_command("user", "create", name, "--role=agent", "--read=orders")["token"]
        for name in names
    }
    for name in names:
        cluster.run_command("fork", "create", name, "--parent=orders", token=tokens[name])

    def append_until_refusal(name: str, max_count: int = 100_000) -> int:
        """Returns the number of stored appends."""
        stored_count = 0
        with contextlib.closing(cluster.open_http(1).open_connection()) as connection:
            while stored_count < max_count:
                headers = {
                    "Authorization": f"Bearer {tokens[name]}",
                    "Idempotency-Key": uuid.uuid4().hex,
                }
                connection.request("POST", get_records_path(name), BODY, headers)
                response = connection.getresponse()
                status, reply = response.status, response.read().decode()
                if status == 429 and "idempotency" in reply.lower():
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


run_scenario(run_test, node_count=1, is_secure=True, initial_shard_count=1)
