# Reads ended early and looked complete

**Found by** model-written testers, and the audit of 0.4.0 for compaction.

| Script | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `query_omits_acknowledged_records.py` | A query and a search found 0 of 100 records behind an open transaction | Their end was the last stable offset | It is the end offset. A scan that cannot advance waits 3 s, and then gives 503. Diffs by content and streams do the same. |
| `page_reports_false_end_offset.py` | A page above the last stable offset ended there | `end_offset` was raised to the page's start | It is the last stable offset. |
| `reader_misses_compacted_key.py` | A search, `consume --until-end` and `replay_records` lacked a key | Only queries compared the horizon with their end | All do, and streams too. A description has the horizons for the two clients. |
| `continuous_diff_invents_differences.py` | An untouched fork lacked its parent's newest records | The two ends were read concurrently | The parent is read first, and its end is raised to what the fork has of it. |
| `mcp_omits_last_records.py` | The offset -10 gave five records, or none | It counted offsets | The leader counts records backwards, in windows that double. |

The wait is in the scan, and not before it, so that a `LIMIT` or a bound on `offset` waits only for what it needs. The diff's own list of cases in which a
transaction hides shared records is gone.

**Tests.** `tests/http_api/test_complete_reads.py`. The derived checker now reads compacting topics with kafka-python too, checks the condition of each refusal, and compares a sequence up to
the fault that stopped a fork.

**Cost.** A transaction that stays open for over 3 s makes these reads fail until it ends, also if no other record follows it. A bounded read fails whenever a pass goes beyond its end,
also if no key was lost. A search, a stream and the two clients take one more round at their end, and a negative offset reads its records twice. Speed was not measured.
