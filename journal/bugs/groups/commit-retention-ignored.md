# OffsetCommit's retention was ignored

**Found by** the independent test of the known issues.

**Symptom.** Offsets that asked for 30 days expired after 7. Offsets that asked for 1 s stayed.

**Cause.** Nothing read the field.

**Fix.** A retention above 7 days postpones the group's expiry. A shorter one is still not applied, on purpose: sarama 1.22 must set the field, the manual has told its users to set any value, and
applying theirs would delete their offsets. Kafka does not delete them at once either, but at its next periodic check.

**Why no answer suits both callers.** These two runs send the same bytes:

1. A program sets sarama's retention to 1 s, since the manual of release 0.2 says that any value will do. It stops for an hour, and must resume at its offsets.
2. A program sets 1 s, and expects its offsets to be gone after an hour.

Expiry makes the first skip records, as sarama starts at the end by default. A refusal leaves it without offsets too. Keeping the offsets is the only answer that loses
nothing that was acknowledged, and the second program can delete them. The retention can be applied only by a release that withdraws that advice.

**Test.** `offsets_are_kept_for_the_longer_of_their_retention_and_seven_days`.

**Cost.** A new command at protocol 5. Until a cluster has that version, the retention is ignored.
