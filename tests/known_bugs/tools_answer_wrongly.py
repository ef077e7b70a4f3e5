#!/usr/bin/env python3
"""Three wrong answers of the tools. Name cases as arguments to run only those.

--control: each case runs without its trigger.
"""

import struct
import sys
import time

from known_support import encode_string, log_message, run_scenario


def check_mcp_key_list(cluster, is_control):
    cluster.create_topic("search", 1)
    cluster.append_records("search", 0, [{"key": key, "value": "v"} for key in ("SHP-1", "SHP-2")])
    arguments = {"name": "search", "key": "SHP-1" if is_control else ["SHP-1", "SHP-2"]}
    request = {
        "jsonrpc": "2.0",
        "id": 1,
        "method": "tools/call",
        "params": {"name": "search_records", "arguments": arguments},
    }
    result = cluster.call_http(
        "POST", "/mcp", request, {"Accept": "application/json, text/event-stream"}
    )[1]["result"]
    return not result.get("isError") and not result["structuredContent"]["records"], str(
        result.get("structuredContent", result)
    )[:200]


def check_min_insync_replicas(cluster, is_control):
    value = "2" if is_control else "1"
    if cluster.run_command(
        "topic", "create", "insync", "--partitions", 1, "--config", f"min.insync.replicas={value}"
    ).returncode:
        return False, "refused"
    described = cluster.run_json("topic", "describe", "insync")["configs"]["min.insync.replicas"]
    return described != value, f"{value} was accepted, and the topic has {described}"


def check_commit_retention(cluster, is_control):
    cluster.create_topic("commits", 1)
    connection = cluster.open_kafka(cluster.open_kafka(1).find_coordinator("billing")["node_id"])
    reply = connection.call(
        8,
        2,
        encode_string("billing")
        + struct.pack(">i", -1)
        + encode_string("")
        + struct.pack(">qi", -1 if is_control else 1000, 1)
        + encode_string("commits")
        + struct.pack(">iiq", 1, 0, 0)
        + encode_string(""),
    )
    reply.read("i"), reply.read_string()
    error = reply.read("iih")[2]
    time.sleep(10)
    offset = connection.fetch_offset("billing", "commits", 0)["offset"]
    return (
        not is_control and error == 0 and offset == 0,
        f"error code {error}; the offset after 10 s is {offset}",
    )


def run_test(cluster, is_control):
    checks = [
        check_mcp_key_list,
        check_min_insync_replicas,
        check_commit_retention,
    ]
    selected_names, failures = (
        [argument for argument in sys.argv[1:] if argument != "--control"],
        [],
    )
    for check in checks:
        name = check.__name__.removeprefix("check_")
        if name in selected_names or not selected_names:
            has_failed, detail = check(cluster, is_control)
            log_message(name + ":", "FAILED" if has_failed else "passed", detail)
            failures += [name] * has_failed
    return failures, f"failed cases: {failures}"


run_scenario(run_test, settings=["initial_shard_count=4"])
