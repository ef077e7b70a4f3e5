"""The loss and forced recovery of some shards of a cluster whose controller stays intact."""

from support.cluster import Cluster
from support.waiting import wait_until


def choose_shard_majority(cluster: Cluster) -> tuple[list[int], int]:
    """Returns two replicas of a shard that are no voters of the controller, and its third."""
    status = cluster.get_status()
    voter_ids = set(status["controller_replicas"])
    shards = (set(shard["replicas"]) for shard in status["shards"])
    replica_ids = max(shards, key=lambda node_ids: len(node_ids - voter_ids))
    lost_ids = sorted(replica_ids - voter_ids)[:2]
    [survivor_id] = replica_ids.difference(lost_ids)
    return lost_ids, survivor_id


def recover_shards(cluster: Cluster, lost_ids: list[int], survivor_id: int) -> None:
    options = [f"--lost-nodes={lost_ids[0]},{lost_ids[1]}", "--accept-data-loss"]
    options += [f"--survivors={i}" for i in cluster.storage_nodes if i not in lost_ids]

    def try_recovery() -> bool:
        result = cluster.attempt_command("cluster", "recover", *options, node_ids=[survivor_id])
        return result.returncode == 0

    wait_until(try_recovery, "the recovery", interval_s=0.5)
