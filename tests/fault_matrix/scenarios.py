"""The workloads and fault schedules."""

from collections.abc import Callable
from dataclasses import dataclass

from fault_matrix.faults import Faults


@dataclass(frozen=True)
class Scenario:
    faults: list[Callable[[Faults], None]]
    # Without the proxy no response can be lost, and a killed node refuses connections.
    uses_proxy: bool = True
    uses_gzip: bool = False
    has_short_timeouts: bool = False
    partition_count: int = 3
    # For each producer.
    records_per_s: int = 200
    fork_mode: str = "severed"
    # The records have neither key nor partition.
    is_unkeyed: bool = False


NODE_FAULTS = [Faults.kill_node, Faults.restart_each_node]
STANDARD_FAULTS = [
    Faults.send_oversized_records,
    Faults.lose_responses,
    Faults.lose_responses_around_oversized_record,
    Faults.lose_responses_and_kill_node,
    *NODE_FAULTS,
]
OUTAGES = [
    Faults.lose_responses_beyond_timeout,
    Faults.pause_node,
    Faults.pause_majority,
    Faults.kill_all_nodes,
]

SCENARIOS = {
    "standard": Scenario(STANDARD_FAULTS),
    "unkeyed": Scenario(
        [Faults.lose_responses, Faults.lose_responses_and_kill_node, *NODE_FAULTS], is_unkeyed=True
    ),
    "saturated": Scenario(STANDARD_FAULTS, records_per_s=5000),
    "oversized": Scenario(
        [Faults.send_oversized_records] * 4, uses_proxy=False, records_per_s=20_000
    ),
    "restarts": Scenario(NODE_FAULTS, uses_proxy=False, records_per_s=2000),
    "lost-responses": Scenario([Faults.lose_responses, Faults.lose_responses_and_kill_node] * 3),
    "outages": Scenario(OUTAGES),
    "timeouts": Scenario(OUTAGES + STANDARD_FAULTS, has_short_timeouts=True),
    "gzip": Scenario(STANDARD_FAULTS, uses_gzip=True),
    "many-partitions": Scenario(STANDARD_FAULTS, partition_count=48),
    "continuous": Scenario(STANDARD_FAULTS, fork_mode="continuous"),
    "delete-records": Scenario(
        [Faults.lose_responses_and_delete_records] * 3,
        has_short_timeouts=True,
        fork_mode="continuous",
    ),
    "upgrade": Scenario([Faults.upgrade_next_node] * 3 + STANDARD_FAULTS),
}
