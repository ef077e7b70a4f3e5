# One list of forks blocked the controller for seconds

**Found by** the independent stress test.

**Symptom.** A list of 3,000 continuous forks of the last of 100,000 partitions took 6 s on the controller's task.
Other users' fork requests waited or failed, and the leadership moved. By the code, a tick that expired such forks
stalled every voter.

**Cause.** For each fork, a summary searched all of the topic's partitions for the fork's follower, and parsed and
expanded `fork.partitions`. Each creation and drop did the same search.

**Fix.** The catalog derives both values once, when it inserts the fork, from the descriptor's rows and the ranges of
`fork.partitions`. Searching rows alone would not have sufficed: a continuous fork of a severed one has a row for
every partition, and no follower.

**Test.** `entry_has_the_partition_count_and_the_stop_of_its_fork` in `forklog-core` checks the values. No test asserts
the time.

**Cost.** 24 bytes of memory for each fork.
