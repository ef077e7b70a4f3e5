#!/usr/bin/env python3
"""One MCP read of one small compressed record takes gigabytes, because its headers are all copied.

An agent appends one gzip batch of 50 KB to its fork: a record with 25 million empty headers,
which is 50 MB decompressed and so within the documented limits. It then calls the MCP tool
read_records once.
`--control` puts the 50 MB into the value. The watchdog ends a node at 2,800 MB.
"""

from stress_support import IS_CONTROL, Cluster, build_gzip_batch, produce_batch, run_main

MEMORY_LIMIT_MB = 512


def main():
    with Cluster(f"memory_limit_mb={MEMORY_LIMIT_MB}", is_secure=True) as cluster:
        cluster.run_cli("topic", "create", "shipments")
        token = cluster.create_user("planner", "--role", "agent", "--read", "shipments")["token"]
        fork = {
            "name": "what-if",
            "parent": "shipments",
            "configs": {"producer.idempotence.required": "false"},
        }
        assert cluster.call_http("POST", "/v1/forks", fork, token)[0] == 201
        batch = (
            build_gzip_batch(b"0" * 50_000_000)
            if IS_CONTROL
            else build_gzip_batch(b"0", 25_000_000)
        )
        produce_batch(cluster, token, "what-if", 0, batch)
        print(f"appended {len(batch)} bytes; peak resident MB {cluster.peaks}")
        parameters = {"name": "read_records", "arguments": {"name": "what-if", "partition": 0}}
        message = {"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": parameters}
        print(
            "MCP read:", str(cluster.call_http("POST", "/mcp", message, token, timeout_s=90))[:160]
        )
        killed_ids = [node_id for node_id, _ in cluster.killed_ids]
        result = (
            f"peak resident MB {cluster.peaks} with memory_limit_mb={MEMORY_LIMIT_MB}; the "
            f"watchdog ended the nodes {killed_ids}"
        )
        return max(cluster.peaks.values()) > MEMORY_LIMIT_MB, result


run_main(main)
