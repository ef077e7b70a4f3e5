# The partition of a key is a config

**Problem.** Python, HTTP and MCP placed keys by Murmur2, and librdkafka places them by CRC32. So with defaults, a what-if record
went to another partition than its key's history. HTTP and the command guessed the partitioner from the latest records. That
needed six fixes, and still refused valid appends to a topic that librdkafka had never written.

| Option | Result |
| --- | --- |
| Guess from samples | Wrong for explicit partitions, mixed producers and evicted records. Deleted. |
| Search for the key's history | Not measured. It reads on the append path, and has no answer for a new key. |
| A config whose default is Murmur2 | Not measured. It leaves the bug for every librdkafka user. |
| A config without a default | Chosen. A keyed append to several partitions is refused until somebody states the partitioner. |

**Forks** store their parent's value, since they outlive it. A fork without one follows its topic, so setting the config after
an upgrade also serves the existing forks.

**A change must not duplicate a retry.** An idempotency key is stored in the partition that its first attempt selected. Added
partitions already had fences, ordered by the partition count. They are now ordered by that count plus the number of
partitioner changes. For an hour after a change, a keyed HTTP append takes up to two more commits.

**Without the controller,** DescribeConfigs fails, and the first version then refused keyed appends. `append-configs` answers
from the map that most nodes have, as Produce does.

**Checks.** `test_each_interface_appends_a_key_to_its_history` compares with the Java client, kafka-python and librdkafka, with
empty and binary keys. `matches_sarama` has partitions that sarama's own partitioner printed. librdkafka spreads empty keys
at random, so a search by `crc32` for the empty key, which read only partition 0, now reads all.

Promotion does not guess: it searches every partition for conflicts.
