# Python: a handle reached a newer fork of its name

**Found by** the independent test of forks.

**Symptom.** After its lease had ended, a handle replayed, searched, forked and appended to another client's fork.

**Cause.** Only the calls under `/v1/forks/NAME` sent the fork's ID.

**Fix.** Descriptions, searches and creations send `Forklog-Expected-Id`. A Produce request has no field for an ID at librdkafka's
versions, so the producer sends it in ApiVersions, as the software version `fork-ID`. A node then refuses that connection's
batches for any other log.

**Rejected.** Checking the ID over HTTP before an append, which leaves a window for queued records. An ID in the client ID or the
topic name, which earlier nodes would take for another principal or topic.

**Tests.** `pytest::test_handle_does_not_read_a_newer_fork_of_its_name`,
`pytest::test_handle_does_not_append_to_a_newer_fork_of_its_name`.

**Cost.** A comparison for each topic of a Produce request. Nodes of earlier releases ignore the ID.
