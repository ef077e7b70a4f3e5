# A fork at the start of a compacted partition could take no insertion

**Found by** a model-written tester, in release 0.4.0: `insertion_at_start_of_compacted_topic_never_ends`.

**Symptom.** Each attempt got "the start of partition 0 keeps advancing" after 5 s, on an idle topic.

**Cause.** An empty prefix has no base. The insertion made it look like one that reads the topic's log below the base's fence.

**Fix.** The catalog subtracts the inserted records before it tests for an empty prefix, from protocol version 7.

**Test.** `test_fork_at_the_start_of_a_compacted_partition_takes_an_insertion`.

**Cost.** None.
