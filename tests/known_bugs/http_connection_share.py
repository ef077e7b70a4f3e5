#!/usr/bin/env python3
"""One agent's idle HTTP connections shut out production's HTTP requests and the liveness probe.

With max_connections=400, HTTP has 100 connections. The agent leaks that many keep-alive connections
after one request each, despite its quota connections=10. `--control` leaks 90.
"""

from stress_support import IS_CONTROL, Cluster, run_main


def main():
    with Cluster("max_connections=400", is_secure=True) as cluster:
        cluster.run_cli("topic", "create", "shipments")
        token = cluster.create_user(
            "planner", "--role", "agent", "--read", "shipments", "--quota", "connections=10"
        )["token"]
        connections = [cluster.open_http(0, 5) for _ in range(90 if IS_CONTROL else 100)]
        for index, connection in enumerate(connections):
            try:
                connection.request(
                    "GET", "/v1/topics", headers={"Authorization": f"Bearer {token}"}
                )
                connection.getresponse().read()
            except OSError as error:
                print(f"the agent's connection {index} failed: {error!r}")
                break
        health_status = cluster.call_http("GET", "/healthz", timeout_s=10)[0]
        path, headers = "/v1/topics/shipments/partitions/0/records", {"Idempotency-Key": "1"}
        append_status = cluster.call_http(
            "POST", path, {"records": [{"value": "x"}]}, headers=headers, timeout_s=10
        )[0]
        result = (
            f"/healthz got {health_status} and a production append {append_status} (0 is no "
            "answer in 10 s)"
        )
        return (health_status, append_status) != (200, 200), result


run_main(main)
