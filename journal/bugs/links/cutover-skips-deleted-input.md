# A cut-over accepted a group whose input the copy had deleted

**Found by** a model-written tester, also in release 0.4.0: `cutover_accepts_trimmed_group_offset`.

**Symptom.** The source had 200 records, a group was at 5, and the copy's shorter retention had moved its start to 160. After the cut-over, the group read none of them.

**Cause.** The cut-over compared only end offsets.

**Fix.** It fails if both a group's offset and the source's start are below the copy's start. A group in `--keep-offsets` gets the copy's start instead.

A first version accepted an offset below both starts, although the group would read the source from its start (`cutover_skips_input_of_reset_group`, by a model-written tester).

**Test.** `test_cutover_refuses_a_group_whose_input_only_the_source_still_has`.

**Cost.** It also refuses an abandoned group, and one that has only markers below the copy's start.
