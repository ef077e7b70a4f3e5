#!/usr/bin/env python3
"""An old retry of a producer's first batch is stored again if the producer reconnected during
its first six batches.

`--control` sends the first eight batches on one connection.
"""

from history_harness import build_batch, run_scenario
from routing_harness import Client, get_time_ms


def run_test(cluster, is_control):
    client = Client(cluster)
    client.create_topic("events", 1)
    assert client.get_range("events") == (0, 0)
    producer_id, leader = (
        client.call_admin("init_producer")["producer_id"],
        client.find_leader("events", 0),
    )
    batches = [
        build_batch([(None, b"record-%d" % sequence, get_time_ms(), [])], producer_id, sequence)
        for sequence in range(45)
    ]
    connection = cluster.open_kafka(leader)
    for sequence, batch in enumerate(batches):
        # The reconnections from sequence 8 on fill the table of 32 batches, which otherwise takes
        # 10 minutes to expire.
        if sequence >= 8 or (sequence == 1 and not is_control):
            connection.close()
            connection = cluster.open_kafka(leader)
        result = connection.produce("events", 0, batch)
        assert (result["error"], result["offset"]) == (0, sequence), result
    result = connection.produce("events", 0, batches[0])
    offsets = [record[0] for record in client.read_records("events") if record[2] == b"record-0"]
    return (
        len(offsets) > 1,
        f"the retry got error {result['error']} and offset {result['offset']}; record-0 is "
        f"at offsets {offsets}",
    )


run_scenario(
    run_test,
    storage_count=1,
    settings=["memory_limit_mb=128", "initial_shard_count=2", "fork_threads=2"],
)
