# A waiting fetch returned records from after a revocation

**Found by** the independent tests of leads and of clients.

**Symptom.** A consumer at the end of a continuous fork got records that were appended after the drop of the fork, its branch or its
owner, or after a withdrawn share or grant: up to 30 s later, as the client chooses the wait.

**Cause.** Fetch resolved its names only before the wait, and a task closed a changed user's connections only every 250 ms.
An HTTP page had the same gap while it waited for its quota or a leader, and a long poll authenticated before its wait instead of after it.

**Fix.** After the records are read, Fetch and every scan resolve their forks again and check the principal. Each Kafka request
checks the principal too. Replay nodes run the same code.

**Test.** In `tests/security/test_access.py`, `test_waiting_fetch_gets_no_record_from_after_a_revocation`. The HTTP gap has no test of its own.

**Cost.** One lookup in the descriptor cache for each response with a fork's records, and one in the map for each request. Not measured.
