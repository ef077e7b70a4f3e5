# A failover used the offset of a trial

**Found by** a model-written tester, also in release 0.4.0: `failover_uses_trial_offset`.

**Symptom.** A trial had committed offset 100 on the copy under a production group's ID. The source's group was at 20, and continued at 100 after the failover.

**Cause.** A link never replaces a client's offset, and only a cut-over reported that conflict.

**Fix.** A failover refuses each selected group with a client's offset in a linked topic, until `--keep-offsets` names it.

**Rejected,** by reasoning: storing the source's offset beside the client's. The operator must still choose between them.

**Test.** `test_cutover_refuses_an_offset_that_only_the_target_has`, with `--accept-data-loss`.

**Cost.** A group that runs on the copy must be named in each failover.
