# kafka-python never applied its assignment

**Found by** repeating `test_consumer_skips_no_record_of_the_next_log` under load.

**Symptom.** A new member of a classic group returned no record for 60 s, before any name was reused.

**Cause.** A bug of kafka-python 3.0.13. Its first Metadata response came after its first join, so it assigned itself nothing, and joined again. `poll(100)` timed out during that join, which
went on in the background, and computed the assignment. That made `need_rejoin` false, so no later `poll` took the result. The client's log shows a correct SyncGroup response.

To repeat it, add a partition under a group's only member, wait for its metadata, and call `poll(1)`. It then read nothing from that partition in 3 of 3 runs, and read it in 3 of 3 with the workaround.

**Fix.** None in the server. The tests first called the client's private `request_rejoin`. They now iterate, or poll with a long timeout while a join can be pending, as an application must.

**Current tests.** `6e41910c` replaced the nodes' records of positions with [retired names](../../decisions/retired-names.md), and removed their tests.
`test_consumer_reads_each_record_of_a_recreated_topic_once` and `test_consumer_with_epochs_skips_no_record_under_name_reuse` run stock consumers across a reuse.
