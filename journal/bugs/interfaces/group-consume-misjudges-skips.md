# `consume --group` hid deleted records, and failed after a recreation

**Found by** a model-written tester, with `group_consume_hides_deleted_backlog.py` and from a probe.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With `--until-end` it exited with 0 although all of a partition's unread records were deleted | An empty partition counted as read at any position | It counts only at its end, or below the first offset of a recreated topic. The client moves its position at a reset, so the offset is committed without a further record, and the next run succeeds. | `test_group_reports_once_that_all_its_unread_records_are_deleted` |
| It printed all records of a topic and of its successor, and exited with 1. Release 0.4 exits with 0. | Every `OffsetOutOfRange` counted as a skip | Without `--until-end`, a partition's first one after the name has another ID is only a warning | `test_group_fails_after_a_recreation_only_if_it_misses_records_of_the_new_topic` |

**Cost.** One description for each such error. Without the controller, the error counts as a skip.

**A race in that fix** failed its test once on a busy host. The command reads the name's ID after an assignment, so a recreation in between made the old positions count as the new topic's.
After such a refresh, a partition's first error is now only a warning if the new topic has deleted none of that partition's records.
