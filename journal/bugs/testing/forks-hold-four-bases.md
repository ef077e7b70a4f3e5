# A test waited for a compaction pass that was not due

**Found by** repeated runs of the whole suite on a busy host: `test_store_and_replay_node_serve_each_base` timed out once, in its third wait for compaction. Its reads were still answered.

**Cause.** The test creates two forks in each of three rounds. If a pass runs during each round's appends, the forks hold four earlier bases.
The next pass then needs as many new bytes as the current base has, [as documented](../../../docs/guide/compaction.md), and the last appends have fewer.
With a pause before the last 50 appends of each round, the test failed in the same way in 2 of 2 runs.

**Fix.** The last round raises `max.compaction.lag.ms` during its appends, so all of them are new at its pass. The first two rounds still append during passes, and the assertions are unchanged.
With that pause, the test passes in 2 of 2 runs.

**Cost.** None.
