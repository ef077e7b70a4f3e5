# aiokafka stalled if a leader changed before its reset

**Found by** repeating `test_consumer_skips_no_record_of_the_next_log` under load: 2 of about 85 runs.

**Symptom.** A member joined again after the reuse of a name, and then read nothing from two of its three partitions.

**Cause.** The reuse only caused a reset. A new cluster moved a leadership between aiokafka's last Metadata and its ListOffsets. During a reset, aiokafka 0.15 repeats a ListOffsets that
got `NOT_LEADER_OR_FOLLOWER` at the same node without refreshing its metadata, whose default lifetime is 5 minutes. It fetches nothing from that node meanwhile.

**Fix.** A node closes aiokafka's connection once all its ListOffsets have had that error for a second. aiokafka then refreshes its metadata.

**Failed attempt.** The first fix missed forks, whose lookups take the pipelined path, and the repeated test failed again. aiokafka's lookups now run one at a time.

**Test.** `test_aiokafka_resets_its_position_after_a_change_of_leader`, for a topic and a fork.

**Cost.** A delay of a second, and a new connection. aiokafka's concurrent lookups in forks no longer overlap on a connection; not measured.

**Current tests.** `6e41910c` replaced the nodes' records of positions with [retired names](../../decisions/retired-names.md), and removed their tests.
`test_consumer_reads_each_record_of_a_recreated_topic_once` and `test_consumer_with_epochs_skips_no_record_under_name_reuse` run stock consumers across a reuse.
