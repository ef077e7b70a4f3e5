#!/usr/bin/env python3
"""One storage node of a cluster with TLS and authentication restarts without `admin_password_hash`.
A client without a credential then reads a topic and creates an administrator through it.

--control: the node restarts with the setting.
"""

import signal
import time

from known_support import log_message, run_scenario, wait_until


def run_test(cluster, is_control):
    cluster.create_topic("payments", 1)
    cluster.append_records("payments", 0, ["secret"])
    cluster.stop_node(3, signal.SIGTERM)
    cluster.start_node(3, None if is_control else "admin_password_hash")
    wait_until(
        lambda: cluster.processes[3].poll() is not None or not cluster.get_unready_nodes(),
        60,
        "node 3 is ready or has exited",
    )
    if cluster.processes[3].poll() is not None:
        return False, "node 3 refuses to start: " + cluster.read_log(3).splitlines()[-1]

    admin_token, cluster.token = cluster.token, None
    read_status, page = cluster.call_http(
        "GET", "/v1/topics/payments/partitions/0/records", node_ids=[3]
    )
    log_message("anonymous read:", read_status, page)
    creation = cluster.run_command(
        "user",
        "create",
        "second-admin",
        "--role",
        "admin",
        "--json",
        "--timeout",
        "5s",
        node_ids=[3],
    )
    for _ in range(10):  # The CLI can select another node from the metadata.
        if creation.returncode:
            creation = cluster.run_command(
                "user",
                "create",
                "second-admin",
                "--role",
                "admin",
                "--json",
                "--timeout",
                "1s",
                node_ids=[3],
            )
    log_message("anonymous `user create`:", creation.returncode, creation.stderr.strip())
    cluster.token = admin_token
    time.sleep(3)
    status = cluster.get_status([1])
    return read_status == 200 or creation.returncode == 0, (
        f"anonymous read: HTTP {read_status}; anonymous creation of an administrator: exit "
        f"{creation.returncode}; "
        f"health {status['health']}, problems {status['problems']}"
    )


run_scenario(run_test, is_secure=True)
