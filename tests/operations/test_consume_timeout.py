"""`consume --group --until-end` waits for a transaction's offsets only until `--timeout`."""

from confluent_kafka import TopicPartition

from support.cluster import Cluster
from support.transactions import open_consumer, start_producer


def test_until_end_times_out_while_a_transaction_has_offsets(cluster: Cluster, name: str) -> None:
    cluster.create_topic(name, 1)
    cluster.open_failover_http().append_values(name, ["first", "second"])
    producer, consumer = start_producer(cluster, name), open_consumer(cluster, name)
    producer.begin_transaction()
    offsets = [TopicPartition(name, 0, 1)]
    producer.send_offsets_to_transaction(offsets, consumer.consumer_group_metadata())
    consumer.close()
    command = ["consume", name, f"--group={name}", "--until-end"]
    result = cluster.attempt_command(*command, "--timeout=3s")
    assert (result.returncode, result.stdout) == (1, "")
    assert f"an open transaction that has offsets of group {name}" in result.stderr
    # The command has left the group, which is then empty or absent.
    description = cluster.attempt_command("group", "describe", name)
    assert (
        "State     Empty\n" in description.stdout or "no group with members" in description.stderr
    )
    producer.commit_transaction()
    assert cluster.run_text_command(*command).split() == ["second"]
