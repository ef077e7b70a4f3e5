#!/usr/bin/env python3
"""An agent's relative time at the limit of a Duration aborts each node that parses it.

The agent sends it once to each node: in an HTTP read, in an MCP search, and as
`fork.timestamp` of a Kafka CreateTopics. `--control` sends a time that is 1 ms shorter.
"""

import time
import urllib.parse

from kafka.protocol.admin import CreateTopicsRequest

from stress_support import IS_CONTROL, Cluster, run_main

TIME = f"-18446744073709551615s {999 if IS_CONTROL else 1000}ms"


def main():
    with Cluster(is_secure=True) as cluster:
        cluster.run_cli("topic", "create", "shipments")
        token = cluster.create_user("planner", "--role", "agent", "--read", "shipments")["token"]
        connection = cluster.connect_kafka(2, token)

        # The filter of a read is parsed before the name is resolved, so this needs no grant.
        path = f"/v1/topics/no-grant/partitions/0/records?since={urllib.parse.quote(TIME)}"
        print("HTTP read, node 1:", cluster.call_http("GET", path, token=token, node_index=0))

        arguments = {"name": "shipments", "since": TIME}
        message = {
            "jsonrpc": "2.0",
            "id": 1,
            "method": "tools/call",
            "params": {"name": "search_records", "arguments": arguments},
        }
        print(
            "MCP search, node 2:",
            str(cluster.call_http("POST", "/mcp", message, token=token, node_index=1))[:200],
        )

        topic_type = CreateTopicsRequest.CreatableTopic
        configs = [
            topic_type.CreatableTopicConfig(name=name, value=value)
            for name, value in [("fork.parent", "shipments"), ("fork.timestamp", TIME)]
        ]
        topic = topic_type(
            name="what-if",
            num_partitions=-1,
            replication_factor=-1,
            assignments=[],
            configs=configs,
        )
        try:
            result = (
                connection.call(CreateTopicsRequest(version=5, topics=[topic], timeout_ms=5000))
                .topics[0]
                .error_code
            )
        except OSError as error:
            result = repr(error)
        print("Kafka CreateTopics, node 3:", result)

        time.sleep(2)
        print(*cluster.list_panics(), sep="\n")
        dead_ids = cluster.list_dead_nodes()
        return bool(
            dead_ids
        ), f"{len(dead_ids)} of 3 nodes aborted after three requests with the time {TIME!r}"


run_main(main)
