# A promotion with a long check never finishes while its fork is written

**Found by** the independent test of access and the HTTP API.

**Symptom.** The parent had received 500 million small records since the fork point, and the fork got one append a second. All 12 requests in 70 s were `incomplete`. Without the appends, the fourth promoted.

**Cause.** A check's progress is stored under an ID that includes the fork's end (`ScanId::OwnOffsets`), so each append discards it. By the code, the search of other partitions does the same.

**Fix.** None was attempted. Progress holds only for the keys that it has covered, so a fix must keep it for those, and scan again for new ones.

**Test.** The expected failure `written_fork_restarts_key_check`.
