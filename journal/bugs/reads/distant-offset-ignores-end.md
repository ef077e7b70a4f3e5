# A read with `offset` below -10,000 ignored `end_offset`

**Found by** a model-written tester. Release 0.4 has it too, for all negative offsets.

**Symptom.** In a partition of 50,000 records, `offset=-10001&end_offset=20000` returned a complete response without a record.

**Cause.** Below -10,000, the distance counts offsets. `PageBuilder` subtracted it from the last stable offset, whatever the `end_offset`.

**Fix.** It subtracts the distance from the lower of the two.

**Test.** `test_distant_negative_offset_counts_from_end_offset` got an empty page without the fix.

**Cost.** None.
