# A Java consumer stalled after its fetch session switched from topic names to IDs

**Found by** CI, once, on a busy host: `test_consumer_with_epochs_skips_no_record_under_name_reuse[sees the drop]`.

**Symptom.** After a fork was recreated under its name, a Java consumer with `group.protocol=consumer` got no record of one partition, and no error.
It skipped nothing: it fetched and committed offset 0 in a busy loop.

**Cause.** While a topic is missing from its metadata, the Java client fetches by name (Fetch 12), and afterwards by ID (Fetch 13 and later), within one
fetch session. Kafka refuses that switch with `FETCH_SESSION_TOPIC_ID_ERROR`, and the client relies on it. Forklog accepted it. The client's debug log shows:

1. It added the new fork's partition by name, since the same request removed a partition that had no ID.
2. A revocation made it discard the response, so its offset did not change.
3. Its next requests had version 13 or later and listed no partition. The node returned the records under the session's topic ID, which was zero, and the client ignored them.

Any partition that keeps its offset across the switch is affected, such as an idle one. The opposite switch returned an empty topic name.
The bug is older than the leader epochs that rise after a truncation.

**Rate.** With that consumer alone, 16 at a time on 6 cores, it stalled in 2 of 76 runs on a build before those epochs, and in none of 75 on `78e7cae5`.
One more run on the older build failed while the consumer was paused, in the creation of the new fork or its parent. Its error was not recorded.

**Fix.** A session remembers whether its last full request used topic IDs. An incremental request of the other kind gets `FETCH_SESSION_TOPIC_ID_ERROR`, as in Kafka.

**Test.** `test_switch_between_topic_names_and_ids_requires_a_full_fetch` fails in both directions without the fix.
With the fix, 347 of 347 runs of that consumer passed. Of the 135 client logs that were searched, each showed the new error, and none a response without a topic.

**Cost.** One full fetch and one metadata request for each switch.
