# Reads ended early and looked complete

**Found by** model-written testers, and the audit of 0.4.0 for compaction.

| Script | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `query_omits_acknowledged_records.py` | A query and a search found 0 of 100 records behind an open transaction | Their end was the last stable offset | It is the end offset, and the reader cuts the open transactions as a fork at the end does. Diffs by content do the same. A stream waits, since its client can continue at its last offset. |
| `page_reports_false_end_offset.py` | A page above the last stable offset ended there | `end_offset` was raised to the page's start | It is the last stable offset. |
| `reader_misses_compacted_key.py` | A search, `consume --until-end` and `replay_records` lacked a key | Only queries compared the horizon with their end | All do, and streams too. Descriptions and pages give the horizon to the two clients. |
| `continuous_diff_invents_differences.py` | An untouched fork lacked its parent's newest records | The two ends were read concurrently | The parent is read first, and its end is raised to what the fork has of it. |
| `mcp_omits_last_records.py` | The offset -10 gave five records, or none | It counted offsets | The leader counts records backwards, in windows that double. |

**Failed attempt.** The first fix waited 3 s for the transaction, and then gave 503. That refused results that had been right, where only the open transaction lay above the last stable
offset, and a producer that commits once a minute would have made its topic unqueryable. The wait remains only for a leader of release 0.4, which hides the cut records but still stops at them.

A search's cursor has the cuts of its partition, so that it gets no part of a transaction that commits between two pages. The diff's list of cases in which a transaction hides shared records is gone.

**Tests.** `tests/http_api/test_complete_reads.py`. The derived checker now reads compacting topics with kafka-python too, checks the condition of each refusal, and compares a sequence up to
the fault that stopped a fork. It requires a query to have each record that was committed before it. In two runs of 90 s with faults, these checks held; one run failed `progress`, since its transactional service hung.

**[Seen to fail](../testing/tests-without-their-fixes.md).** 4 tests with release 0.4.

**Cost.** A stream without `follow` fails if a transaction below its end stays open for 20 s. A bounded read fails whenever a pass goes beyond its end,
also if no key was lost. A search, a stream and the two clients take one more round at their end, which for `replay_records` needs the controller, as its start does, and a negative offset reads its records twice. Speed was not measured.
