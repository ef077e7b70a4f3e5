#!/usr/bin/env python3
"""While the store refuses the node's credentials, an agent's read of evicted records gets the
store's
whole error: endpoint, bucket, key and response body, in which S3 names the access key. The cluster
status withholds the same text from that agent.

--control: the store does not fail.
"""

import re
import signal
import subprocess
import time

from store_harness import (
    ACCESS_KEY,
    BINARY,
    BUCKET,
    IS_CONTROL,
    MINIO_PORT,
    Cluster,
    HarnessError,
    HttpProxy,
    Minio,
    create_base_environment,
    log_message,
    run_scenario,
)

# The body with which S3 answers a deactivated or unknown access key.
ERROR_BODY = (
    "<Error><Code>InvalidAccessKeyId</Code><Message>The AWS Access Key Id you provided does not "
    f"exist in our records.</Message><AWSAccessKeyId>{ACCESS_KEY}</AWSAccessKeyId></Error>"
)


def run_test(directory, cleanup):
    minio = Minio(directory)
    cleanup.callback(minio.stop_server)
    minio.create_bucket()
    proxy = HttpProxy(MINIO_PORT + 1)
    command = [BINARY, "security", "init", "--output-dir", str(directory / "tls"), "127.0.0.1"]
    output = subprocess.check_output(command, env=create_base_environment(), text=True)
    settings = {
        "object_store_url": f"s3://{BUCKET}/production",
        "initial_shard_count": 1,
        "segment_size_kb": 64,
        "admin_password_hash": re.search(r'admin_password_hash = "(.*)"', output)[1],
    }
    cluster = Cluster(directory / "cluster", settings)
    cluster.token = (directory / "tls/admin.token").read_text().strip()
    cleanup.callback(cluster.stop_nodes)
    for node in cluster.nodes.values():
        node.endpoint_port = MINIO_PORT + 1
    cluster.start_nodes()
    cluster.wait_until_healthy()
    cluster.create_topic("events", 1, local_retention_ms=0)
    token = cluster.run_command("user", "create", "planner", "--role", "agent", "--read", "events")[
        "token"
    ]
    node = cluster.nodes[1]
    for index in range(10):
        headers = {"Authorization": f"Bearer {cluster.token}", "Idempotency-Key": str(index)}
        body = {"records": [{"value": "x" * 70_000}]}
        status, reply = node.send_request(
            "POST", "/v1/topics/events/partitions/0/records", body, headers
        )
        if status != 200:
            raise HarnessError(f"an append failed: {reply}")
    time.sleep(8)
    cluster.stop_nodes(signal.SIGTERM)
    proxy.error_body = None if IS_CONTROL else ERROR_BODY.encode()
    cluster.start_nodes(is_new=False)
    time.sleep(3)

    headers = {"Authorization": f"Bearer {token}"}
    problems = node.send_request("GET", "/v1/cluster", None, headers)[1]["problems"]
    log_message("the agent's status:", problems)
    path = "/v1/topics/events/partitions/0/records?limit=1&max_value_bytes=4"
    status, reply = node.send_request("GET", path, None, headers)
    log_message("the agent's read:", status, reply)
    secrets = {
        "endpoint": f"127.0.0.1:{MINIO_PORT + 1}",
        "bucket": f"/{BUCKET}/",
        "access key": ACCESS_KEY,
    }
    disclosed = [name for name, text in secrets.items() if text in str(reply)]
    return bool(disclosed), f"the reply to an agent's read disclosed: {disclosed}"


run_scenario(run_test)
