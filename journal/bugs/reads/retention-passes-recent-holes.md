# Retention moved the start over recently compacted offsets

**Found by** a model check of retention, compaction and transactions on real processes, before any release had compaction.

**Symptom.** With `compact,delete` and 7 days of retention, the start offset rose seconds after a pass. No surviving record was deleted, but a consumer
whose offset lay below the new start got `OFFSET_OUT_OF_RANGE`, after which stock clients skip to the end.

**Cause.** A gap batch of a base took the append time of the previous survivor, or 0 without one. A base has such a batch before a copied batch of 1 MiB or more, and at its end
if the last input was aborted or a marker. Other holes are part of the next survivor's batch.

**Fix.** A gap batch has the append time of the latest input batch.

**Tests.** `test_offsets_of_removed_records_stay_in_range_until_they_expire`.
