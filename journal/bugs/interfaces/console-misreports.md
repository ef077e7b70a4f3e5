# The console showed wrong or stale states

**Found by** a model-written tester, in a browser.

| Symptom | Cause | Fix |
| --- | --- | --- |
| "Older" repeated a page of a compacted topic, and the newest page was empty after an abort | Pages were 50 offsets | They are the last 50 records below an offset. |
| "Empty", and "0 records · complete", behind an open transaction | Both ended at the last stable offset | A page has a note, and a search finds the later records. |
| A fork with edits looked unchanged | The diff did not mention them | It has `has_edits`. |
| "Held by forks" was a third for minutes | It counted only segments | The report and `forklog_fork_held_bytes` include the unsealed tails. |
| Records and Forks hung on a paused node, and kept the error | No timeout, or no retry | Both repeat a read after 12 s or a retriable error. |
| A lease was "0 s" | The browser's clock was used | The node's `Date` header is. |
| Follow stayed green after a drop | Only retriable errors changed the dot | It says that it has ended. |
| Dropping a branch's fork did not name the branch | | The confirmation does. |
| "Since" refused the Time column's text | It has no zone | The console adds UTC. |
| A promotion of aborted records promised to append them | It counted offsets | It names only the committed records. |
| A refused promotion advised dropping forks | All refusals share one hint | The hint refers to the message, which names the config. |

**Tests.** The last nine tests of `tests/http_api/test_console.py`, and `test_tails_count_before_they_are_sealed`.
With release 0.4, `test_older_shows_the_previous_records_of_a_compacted_topic` gets a first page of one record, and `test_held_by_forks_counts_unsealed_tails` gets "0 B".

**[Seen to fail](../testing/tests-without-their-fixes.md).** 9 tests with release 0.4.

**Cost.** Each measurement of the disk visits the logs that were written since the last checkpoint. Not measured.
