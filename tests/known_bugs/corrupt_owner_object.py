#!/usr/bin/env python3
"""A corrupt object `owner` stops all uploads, and `cluster claim-objects` cannot replace it.

--control: the object is deleted instead.
"""

import time

from leads_support import IS_CONTROL, ServerCluster, log_message, run_scenario, wait_until


def run_test(directory, cleanup):
    (directory / "store").mkdir()
    settings = {
        "initial_shard_count": 3,
        "object_store_url": f"file://{directory}/store/production",
    }
    cluster = ServerCluster(directory / "cluster", cleanup, settings)
    cluster.start_nodes(is_new=True)
    cluster.wait_until_healthy()
    owner_path = directory / "store" / "production" / "owner"
    content = owner_path.read_bytes()
    if IS_CONTROL:
        owner_path.unlink()
    else:
        owner_path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    log_message("problems:", wait_until(cluster.list_problems, "a problem in the status"))
    result = cluster.run_command("cluster", "claim-objects", "--timeout", "10s", is_checked=False)
    time.sleep(5)
    problems = cluster.list_problems()
    return bool(problems), f"claim-objects: {str(result).strip()}; problems afterwards: {problems}"


run_scenario(run_test)
