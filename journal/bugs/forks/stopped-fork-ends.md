# A stopped fork's ends still grew, and not every reader learned of the stop properly

**Found by** the tests of disk protection, and by reading the code for empty partitions.

**Symptom.** A fork was described as stopped before its ends were final. Java 3.8 threw from `poll` at the end of the shortest partition. A consumer of an empty partition was never told.

**Cause.** The description followed the catalog's decision, which precedes the shards' commits, and read the ends first. Java throws at any code that it does not expect.
A stop notified only the logs that existed.

**Fix.** A description waits until the stop is finished, and then reads the ends. A list waits too, but answers after 2 s, since an operator needs it while a shard is down.
Java gets `UNKNOWN_SERVER_ERROR`, the only code that it logs as a warning without any other effect. Withholding the error until all partitions are read cannot work, since other
nodes serve them. A stop wakes all readers of continuous forks in its shard, also on replay nodes.

**kafka-python cannot be told at the right time.** Its fetcher (3.0.13) raises every code that is not retriable, and logs the others only at debug level, so it has no warning like Java's.
The leader of a short partition receives the same fetches in these two runs:

1. The consumer is assigned only that partition. Without an error, it waits for ever, and takes the fork for current.
2. It is also assigned a longer one, whose records it has fetched from another node and not yet returned.

`assign` sends no request, and nothing links a consumer's connections to two nodes: in the first run, another consumer on that host can have fetched the longer partition.
So the error that the first run needs arrives in the second too, after any delay. It is true and skips no record: the next `poll` continues.

That argument covers only partitions with different leaders. If one connection has fetched both, its node could withhold the error until the longer one is read. That was not built:
an application must still expect the error on any cluster of several nodes, and one that has paused the longer partition would never get it.

**Tests.** `fork_that_is_described_as_stopped_has_its_final_end`, `pytest::test_stop_reaches_the_readers_of_an_empty_partition`.

**Cost.** A Java application gets no exception, and must look at `fork.stopped`. While a shard delays a stop, those forks cannot be described. One query, in protocol 5.
