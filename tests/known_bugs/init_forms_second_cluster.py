#!/usr/bin/env python3
"""The only initial node of a three-node cluster is erased, and restarts without seeds while the
others are paused. `cluster init` forms a second cluster on it, which acknowledges records of the
same topic.

--control: the other nodes are not paused.
"""

import shutil
import signal
import time

from operator_support import (
    IS_CONTROL,
    HarnessError,
    Node,
    format_initial_nodes,
    get_status,
    run_cli,
    run_test,
    wait_until,
    wait_until_healthy,
)


def check_initialization(directory):
    first_node = Node(directory, 1, 0, initial_shard_count=1)
    peers = [Node(directory, i, i, seed_addresses=first_node.peer_address).start() for i in (2, 3)]
    first_node.settings["initial_nodes"] = format_initial_nodes([first_node])
    first_node.settings["seed_addresses"] = peers[0].peer_address
    run_cli([first_node.start()], "cluster", "init")
    wait_until_healthy([first_node, *peers])
    wait_until(lambda: not get_status(peers)["moves"], "the end of all moves")
    run_cli(peers, "topic", "create", "orders", "--partitions", 1)
    run_cli(peers, "produce", "orders", input_text="first\n")

    first_node.stop()
    shutil.rmtree(first_node.data_dir)
    del first_node.settings["seed_addresses"]
    for node in [] if IS_CONTROL else peers:
        node.process.send_signal(signal.SIGSTOP)
    run_cli([first_node.start()], "cluster", "init")
    wait_until(first_node.is_ready, "/readyz of node 1")
    run_cli([first_node], "topic", "create", "orders", "--partitions", 1, is_checked=not IS_CONTROL)
    run_cli([first_node], "produce", "orders", input_text="second\n")
    for node in peers:
        node.process.send_signal(signal.SIGCONT)
    time.sleep(5)
    peer_values = run_cli(peers, "consume", "orders", "--until-end").stdout.split()
    if peer_values[:1] != ["first"]:
        raise HarnessError(f"the original cluster has {peer_values}, and must start with 'first'")
    # Node 1 can exit when the others reach it.
    if "second" not in peer_values:
        return True, f"node 1 acknowledged 'second', and the others have {peer_values}"
    first_values = run_cli([first_node], "consume", "orders", "--until-end").stdout.split()
    return first_values != peer_values, f"node 1 has {first_values}, and the others {peer_values}"


run_test(check_initialization)
