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

**Test.** `offsets_are_kept_for_their_retention` and `short_retention_applies_only_to_its_own_commit`.

**Cost.** A new command at protocol 5. Until a cluster has that version, the retention is ignored.

## Applying a shorter retention

Release 0.4 withdraws that advice, with an upgrade step, and applies the retention.

| Option | Assessment |
| --- | --- |
| Shorten the whole group's expiry | One commit would delete the offsets of other clients and topics. Not built. |
| Kafka's rule: the commit's time plus its retention, once the group is empty | A consumer of a quiet partition would lose its offset at a quick restart. Not built. |
| Each offset stores its retention, which runs like the 7 days: from the last member or commit | Chosen. It never deletes earlier than Kafka may. |

A shard with such an offset checks every second, and not every 10 minutes. **Tests:** `offsets_are_kept_for_their_retention`, which replaces the test above, and `short_retention_applies_only_to_its_own_commit`.
