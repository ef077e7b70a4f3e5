# DeleteRecords left no audit event

**Found by** the independent test of access control. A service with the manage grant deleted all records of a topic, and the audit log had no event of that user.

**Cause.** The shards' leader commits the new starts, without the principal, and retention shares that path.

**Fix.** The node that receives the request first commits each topic's advanced starts with the event `topic.delete_records`. The leader then repeats the idempotent command and trims the logs.
A request that advances no start logs nothing. Sending the event to the leader would save a commit, but needs a new peer message.

**Failed attempt.** The controller refuses an audited command without a guard. A guard on `AdvanceStarts` would refuse concurrent deletions up to absolute offsets, so those use `ExpireRecords` without conditions.

**Test.** `pytest::test_deletion_of_records_is_audited_once`.

**Cost.** It needs protocol version 5. One more commit of the controller for each topic. A failed request can have trimmed only some of its topics. Frequent deletions displace other events sooner.
Two concurrent requests for the same offset can both be logged. The time was not measured.
