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

## The limit of a search

The bisection, and the timer of 1 s that [later preceded it](../bugs/forks/long-postdated-run.md), made a fork's content depend on
the node's speed, and could omit ordinary records between two runs. The search is now exact, and refuses the creation after 64 MiB
of decoded windows with a postdated record. The options were reasoned about, not measured.

| Option | Assessment |
| --- | --- |
| Refuse after a time | The same request succeeds on an idle node and fails on a busy one. |
| Count records | 100,000 compressed records of 200 kB took over 1 s, and millions of small ones take less. |
| One limit for a node's whole query | The outcome depends on which node leads which partitions. |
| A minimum timestamp in each chunk's summary | It would skip whole runs without a refusal, but changes the formats of checkpoints, manifests and mirrors, and old chunks lack it. |
| Bytes for each partition | Chosen. The first partition above it ends the query, and below it the work is linear in the partitions. |

A time that is left to the first use needs no limit of its own. Creation leaves it only if the summaries show that no postdated
record can decide it, within 16 chunks, and searches at once otherwise. So a fork that exists is never refused later.
`chains_of_forks_by_time_equal_a_search_of_all_records` compares both paths with a model.

New topics also get Kafka's `message.timestamp.after.max.ms` of 1 hour. The objection in the first table does not apply to them, and the
upgrade exempts existing topics. Forks have no limit, since a what-if scenario can have tomorrow's events.
