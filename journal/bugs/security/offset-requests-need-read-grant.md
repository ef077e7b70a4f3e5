# `--manage` could not trim, and `--write` could not list offsets

**Found by** the independent stress test and the test of leads.

**Symptom.** DeleteRecords, ListOffsets and `topic describe` got `TOPIC_AUTHORIZATION_FAILED` without `--read`.

**Cause.** The three offset requests shared one resolution, which asked for the read permission.

**Fix.** DeleteRecords asks for the manage permission, and a start or end offset for any grant. A lookup by time shows a record's timestamp,
and still takes `--read`.

**Test.** In `tests/security/test_access.py`, `test_manage_grant_trims_a_topic` and `test_any_grant_shows_offset_ranges_but_no_timestamps`.

**Cost.** None.
