#!/usr/bin/env python3
"""A backup is from before authentication was turned on. Its restore revokes nothing, so a
user that was dropped since then logs in to the restored cluster, which requires authentication.

--control: the backup is made after authentication was turned on.
"""

import shutil

from support.backups import run_checked_tool
from support.cluster import Cluster
from support.scenario import Verdict, run_scenario


def create_backup(cluster: Cluster) -> None:
    cluster.stop_nodes([1])
    arguments = ["--data-dir", cluster.nodes[1].data_dir, "--to", cluster.directory / "backup"]
    run_checked_tool("backup", "create", *arguments)
    cluster.restart_nodes([1])


def run_test(cluster: Cluster, is_control: bool) -> Verdict:
    node = cluster.nodes[1]
    cluster.create_topic("salaries", 1)
    cluster.run_text_command("produce", "salaries", input_text="secret")
    options = ["--role=service", "--read=salaries"]
    token = cluster.run_command("user", "create", "vendor", *options)["token"]
    if not is_control:
        create_backup(cluster)
    cluster.stop_nodes([1])
    cluster.enable_security()
    node.update_settings(**cluster.settings)
    node.ca_file = cluster.ca_file
    cluster.restart_nodes([1])
    if is_control:
        create_backup(cluster)
    cluster.run_text_command("user", "drop", "vendor")

    cluster.stop_nodes([1])
    shutil.rmtree(node.data_dir)
    arguments = ["--from", cluster.directory / "backup", "--plan", cluster.directory / "plan"]
    print(run_checked_tool("restore", "plan", *arguments))
    run_checked_tool("restore", "node", *arguments, "--node-id=1", "--data-dir", node.data_dir)
    cluster.restart_nodes([1])
    result = cluster.attempt_command("consume", "salaries", "--until-end", token=token)
    return (
        result.returncode == 0,
        f"the dropped user got: {(result.stdout + result.stderr).strip()}",
    )


run_scenario(run_test, node_count=1)
