# One group's metadata stopped all branch points

**Found by** a model-written tester, in the fix of [lost metadata](copied-offsets-lose-metadata.md): `offset_metadata_stops_branch_points`.

**Symptom.** After a group had committed 4,000 bytes of metadata on 1,100 partitions, branches of other topics started at an old point.

**Cause.** The metadata took each point above its size limit.

**Fix.** A point omits the metadata of the largest groups until it fits, and until at most 1 MiB remains. It marks those groups, and a branch that copies one is refused.

**Test.** `test_large_metadata_of_one_group_stops_no_branch_point`.

**Cost.** Release 0.4 copied such a group without its metadata. Metadata below the limit still uses the points' budget, which thins older points sooner. Not measured.
