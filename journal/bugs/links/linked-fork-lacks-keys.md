# A fork of a linked compacted topic lacked keys

**Found by** the audit of 0.4.0 (W2), and shown by model-written testers: `linked_fork_lacks_keys`, also with `--first-copy`.

**Symptom.** The source refused a fork point among its compacted records. The copy accepted it, and also a fork at its end during the first copy, which lacked 10 of 10 keys.

**Cause.** The copy's horizon knew only its own passes.

**Fix.** A log stores the range from its first copied hole to the source's last stable offset at its last one, since the record that replaced a removed one
lies below that. A new fork's point inside it is refused, in whichever way it was chosen. A fork of a fork is checked only in the part that it inherits from the topic.

A source that is itself a copy describes the end of its range, which its own copy takes over.

**What remains.** Holes that were copied before protocol version 7, or through a cluster of release 0.4, are unknown. So are those of a source of release 0.4 whose policy no longer compacts.

**Test.** `test_fork_among_records_that_the_source_has_compacted_is_refused`, `test_fork_of_a_copy_of_a_copy_among_compacted_records_is_refused`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_fork_among_records_that_the_source_has_compacted_is_refused`, `test_fork_of_a_copy_of_a_copy_among_compacted_records_is_refused` with release 0.4.

**Cost.** The range is an upper bound, so some exact points are refused, also because a forklog source serves aborted batches as gaps. Not measured.
