# Times in fork configs

**Problem.** Release 0.1 used the rule of ListOffsets: the first record whose timestamp is at or after the time. Of 600
records a minute apart, with the sixth dated tomorrow, a fork at `-20m` had 5 records instead of 580. For a consumer an
early offset only repeats records. For a fork it removes them.

## The rule

A record is *postdated* if its timestamp is more than a minute after its own append. The options were reasoned about,
not measured.

| Option | Assessment |
| --- | --- |
| Refuse such records, as `message.timestamp.after.max.ms` does | Breaks producers that work today, and does nothing for stored records. |
| Compare with the present | Fails once tomorrow has come. |
| Count the lower of timestamp and append time | Right for a live log. In a backfill every append is after `-20m`, so the fork still has 5 records. |
| Ignore postdated records | Right for one outlier. If a producer's clock is always an hour ahead, every fork is at the end and every history is empty. |
| Count the lower of the append time and the next timestamp that is not postdated | Chosen. An outlier stays with its successor, and a log of only postdated records is cut by append time. |

A timestamp of -1 still counts as before every time. Summaries hold only maxima, so dating such records by their append
would give results that depend on chunk boundaries. At an explicit offset, the next record with a timestamp gives the time
for `fork.history.ms`; 0.1 inherited the whole history there.

`forklog consume --since` and `forklog group reset --at` keep the rule of ListOffsets: they must skip no matching record,
and agree with Kafka's tools. Filters compare each record's own timestamp.

## When it is applied

| Option | Assessment |
| --- | --- |
| Change the lookup on first use | Existing forks would change their content. A segment has append times only to 4 s, so the same fork could also resolve differently before and after a seal. |
| Resolve every time at creation | A block for each partition: see [fork descriptors](fork-descriptors.md). |
| Resolve at creation only where summaries show a postdated candidate | Chosen. Elsewhere both rules give the same offset, so a stored timestamp keeps its meaning, and no format changes. |

The search skips all that was appended more than a minute before the time, by summaries. It then reads one block for each
block with a postdated record before the point, and bisects a run of more than 1,024 of them. So a backfill with an outlier
in every block is read up to the point. No summary can avoid that.

The resident summary of an evicted chunk has only the time of its last append, so each log also [lists its postdated batches](../bugs/forks/fork-by-time-outlier.md).

## Equal parents

Without a point of its own, a child measured `fork.history.ms` from its parent's unresolved timestamp, but from the present
if the parent had offsets, or had been written to. A child's later timestamp was likewise replaced by the parent's. The time now
comes from the child's request alone.

A branch capped copied group offsets at the fork point, but left them below a history start, where a consumer on its defaults
resets to the end. They are now clamped at both ends.
