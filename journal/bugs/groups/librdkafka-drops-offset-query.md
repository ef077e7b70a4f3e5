# librdkafka never fetches after it has closed the connection of an OffsetFetch

**Found by** `test_librdkafka_resumes_after_deposed_coordinator`, once it waited until the coordinator had really stopped. It then failed in 3 of 8 runs. **Not fixed.**

**Symptom.** A consumer whose assignment changed during its coordinator's pause stays at "2 pending adds, 1 offset queries".

**Cause.** The client refreshes its metadata after 1 s, which races with the cluster's decision that the node is down. If the response omits the node, librdkafka closes that connection and fails the OffsetFetch locally.
It does not repeat a failed query of an earlier assignment. No node has sent an error.

**Why it stays.** Listing dead nodes for longer would only move the race, and any other loss of that connection fails the query in the same way. That was reasoned about, not built.

**Test.** That test is an expected failure only if it times out and the client has logged the local failure. Any other stall, and a wrong offset, still fail it.

An independent review found that this exemption can hide a regression: release 0.2, which lacks [the fix for OffsetFetch's errors](offset-fetch-errors.md), had one pass and one expected failure.
`test_librdkafka_resumes_after_deposed_coordinator_that_metadata_never_omits` therefore delays Metadata until all nodes are listed again, and has no exemption. Both its cases time out on release 0.2.

That second test failed in 6 of 30 runs on a loaded host. The client learned of the new coordinator from FindCoordinator before the deposed one had answered, and closed the connection.
The proxy now holds that request too, until the deposed coordinator's response has passed. The test then passed in 64 of 64 runs.
