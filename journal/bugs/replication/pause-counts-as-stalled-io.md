# A pause of the process was reported as stalled I/O

**Found by** a model-written tester.

**Symptom.** After a pause of over 5 s, a node logged "the I/O of a segment or a checkpoint makes no progress", and the replica counted as unable to write until that job had ended.

**Cause.** One timer of 5 s expired during the pause, before the resumed process could collect any completion.

**Fix.** A stall is five consecutive ticks of 1 s, each of which starts at the end of the previous one. A pause is one tick.

**Test.** `only_a_slow_operation_is_a_stall`.

**Cost.** None.
