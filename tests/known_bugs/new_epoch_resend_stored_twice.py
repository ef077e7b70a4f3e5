#!/usr/bin/env python3
"""A producer's batch of three records is stored, and DeleteRecords passes it. The producer resends
the middle record in a new epoch, and a continuous fork has it twice. The script sends raw requests.

--control: no record is deleted.
"""

from known_support import build_batch, get_time_ms, run_scenario, wait_until

INVALID_RECORD = 87


def run_test(cluster, is_control):
    cluster.create_topic("orders", 1)
    cluster.run_json("fork", "create", "shadow", "--parent=orders", "--mode=continuous")
    producer_id = cluster.open_leader("orders").init_producer()["producer_id"]
    records = [(None, value, get_time_ms(), []) for value in (b"a", b"b", b"c")]

    def append_batch(batch):
        connection = cluster.open_leader("orders")
        final_codes = (0, INVALID_RECORD)
        wait_until(
            lambda: connection.produce("orders", 0, batch)["error"] in final_codes, 20, "end"
        )

    append_batch(build_batch(records, producer_id, 0))
    if not is_control:
        result = cluster.open_leader("orders").delete_records("orders", 0, len(records))
        assert result["error"] == 0, result
    append_batch(build_batch(records[1:2], producer_id, 0, epoch=1))
    values = cluster.read_values("shadow")
    assert values[:3] == ["a", "b", "c"], values
    return values.count("b") > 1, f"the continuous fork has {values}"


run_scenario(run_test, storage_count=1)
