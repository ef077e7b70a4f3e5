# OffsetCommit's retention was ignored

**Found by** the independent test of the known issues.

**Symptom.** Offsets that asked for 30 days expired after 7. Offsets that asked for 1 s stayed.

**Cause.** Nothing read the field.

**Fix.** A retention above 7 days postpones the group's expiry. A shorter one is still not applied, on purpose: sarama 1.22 must set the field, the manual has told its users to set any value, and
applying theirs would delete their offsets. Kafka does not delete them at once either, but at its next periodic check.

**Test.** `offsets_are_kept_for_the_longer_of_their_retention_and_seven_days`.

**Cost.** A new command at protocol 5. Until a cluster has that version, the retention is ignored.
