# The recorded history omits a read that gave a position

**Found by** simulator seed 1024 with the fault `WalBitFlip` on `07dadf8`.

**Symptom.** The checker reported `OFFSET_OUT_OF_RANGE` for a valid offset of a reused name, from a client that had never read that partition.

**Cause.** The client had fetched that offset of the previous log 215 ms earlier, so the refusal was right. That response had records of another partition only, and the recorder discarded such reads, since a size limit can be their cause.
The first guess was the known issue `idle_consumer_resets_other_seek`; a gap in the operation IDs disproved it.

**Fix.** The history keeps such a read with an unknown outcome, and the checker takes it for a position at its own offset only. The nodes, the seed and the workload are unchanged.

**Test.** That seed in `each_fault_alone_causes_no_violation`, and `omitted_read_excuses_only_the_refusal_of_its_own_offset`.

**Current tests.** `6e41910c` removed that excuse from the checker, and replaced its test with `read_of_an_earlier_log_excuses_no_refusal`.
