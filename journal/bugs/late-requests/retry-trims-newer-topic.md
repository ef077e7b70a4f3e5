# The CLI's retry trimmed or altered a newer topic

**Found by** the independent test of the interfaces. The response to `topic delete-records` or `topic alter` was lost, the topic was created again, and the automatic retry deleted records of the new one.

**Cause.** The retry went by name on a new connection, so the node could not tell it from a first request.

**Fix.** The client sends a request ID with IncrementalAlterConfigs and CreatePartitions, as with DeleteTopics, and the catalog answers a repetition from its first result.
A deletion of records has no such result in the catalog, so DeleteRecords carries the topic's ID, which the client reads once. Both are tagged fields, which earlier nodes ignore.

**Tests.** `requests::late::lost_responses`.

**Cost.** One Metadata request for each deletion of records.
