#!/usr/bin/env python3
"""After `cluster recover` from a controller voter that lags, revoked credentials work again.

Of five storage nodes, 1 to 3 are the controller's voters. Node 3 is down while the administrator
drops a user, resets a password, withdraws a grant and a share, and drops a branch. Nodes 1 and 2
are then lost, and node 3 returns.

--control: node 3 has all entries.
--through=N: the node that gets `cluster recover` (default 4, which has never been down).
"""

import signal
import sys
import time

from leads_support import (
    IS_CONTROL,
    DevCluster,
    HarnessError,
    log_message,
    run_scenario,
    wait_until,
)

COMMAND_NODE_ID = next(
    (int(text.split("=")[1]) for text in sys.argv if text.startswith("--through=")), 4
)


def run_test(directory, cleanup):
    cluster = DevCluster(
        directory,
        cleanup,
        "memory_limit_mb=256",
        "initial_shard_count=10",
        node_count=5,
        replay_node_count=0,
    )
    cluster.run_command("topic", "create", "payroll", "--partitions", 1)
    wait_until(lambda: cluster.append_values("payroll", ["before"])[0] == 200, "an append")
    tokens = {
        name: cluster.create_user(name, "service", "--read", "payroll", "--write", "payroll")
        for name in ("dropped", "reset", "narrowed")
    }
    owner_token = cluster.create_user("owner", "agent", "--read", "payroll")
    tokens["unshared"] = cluster.create_user("unshared", "agent", "--read", "payroll")
    cluster.run_command("fork", "create", "private", "--parent", "payroll", token=owner_token)
    cluster.run_command("fork", "share", "private", "--with", "unshared", token=owner_token)
    output = cluster.run_command(
        "branch", "create", "storm", "--topics", "payroll", "--mode", "continuous"
    )
    tokens["branch"] = output.get("credential", output)["token"]

    def read_with_tokens(node_id=4):
        names = {name: "private" if name == "unshared" else "payroll" for name in tokens}
        return {
            name: cluster.read_values(names[name], token=token, node_id=node_id)
            for name, token in tokens.items()
        }

    log_message("before the revocations:", read_with_tokens())
    time.sleep(1)
    if not IS_CONTROL:
        cluster.send_signal(3, signal.SIGKILL)
    time.sleep(3)
    cluster.run_command("user", "drop", "dropped")
    output = cluster.run_command("user", "reset-password", "reset")
    new_token = output.get("credential", output)["token"]
    cluster.run_command("user", "alter", "narrowed", "--read", "", "--write", "")
    cluster.run_command("fork", "share", "private", "--without", "unshared", token=owner_token)
    cluster.run_command("branch", "drop", "storm")
    time.sleep(2)
    results = read_with_tokens()
    log_message("after the revocations:", results)
    if any(result not in (401, 403, 404) for result in results.values()):
        raise HarnessError("a revocation has no effect")

    cluster.send_signal(1, signal.SIGKILL)
    cluster.send_signal(2, signal.SIGKILL)
    if not IS_CONTROL:
        cluster.restart_node(3)
    time.sleep(4)
    servers = cluster.nodes[COMMAND_NODE_ID]["kafka_address"]
    output = cluster.run_command(
        "cluster", "recover", "--lost-nodes", "1,2", "--accept-data-loss", servers=servers
    )
    log_message("cluster recover:", str(output)[:400])
    wait_until(
        lambda: not cluster.run_command("cluster", "status", servers=servers)["problems"],
        "a healthy cluster",
        60,
        1,
    )
    log_message("append to payroll:", cluster.append_values("payroll", ["after"], node_id=4)[0])
    log_message(
        "append to private:",
        cluster.append_values("private", ["private-after"], token=owner_token, node_id=4)[0],
    )
    time.sleep(2)
    for node_id in (3, 4, 5):
        results = read_with_tokens(node_id)
        log_message(f"after the recovery, node {node_id}:", results)
    log_message("the new password:", cluster.read_values("payroll", token=new_token, node_id=4))
    log_message(
        "the dropped user's append:",
        cluster.append_values("payroll", ["revoked"], token=tokens["dropped"], node_id=4)[0],
    )
    revived = [name for name, result in results.items() if result not in (401, 403, 404)]
    return bool(revived), f"revoked credentials that are accepted after the recovery: {revived}"


run_scenario(run_test)
