# A replay node that ran through a restore or a recovery served wrong records, hung or exited

**Found by** the independent tests of leads and of replay nodes.

**Symptom.** After a restore, a paused replay node served one topic's records under the name of an abandoned one with the same ID. Another
ignored the restored leaders, whose terms were lower, and stayed in the routing. `cluster recover` made replay nodes exit.

**Cause.** The only check compared catalog indexes, in a heartbeat, while the node served. The restored catalog can pass that index, terms
were not compared, and a recovered controller is below it until it has skipped the lost entries.

**Fix.** A replay node serves only under a 2 s lease from a storage process that has run since the previous lease. If only newer processes
answer, or the controller lacks an index that it has seen, it executes its program again.

**Rejected.** A history ID in the catalog, or a list of earlier boots on each disk: a snapshot of a running cluster has the same ID as the
abandoned history. Resetting the state in place: it is in the map, the view, the descriptors, the mirrors and every fetch session.

**Failed attempt.** The first version closed Kafka connections without the lease. `test_no_end_is_reported_without_a_leader` expects retriable errors.

**Test.** `test_replay_nodes_forget_what_a_restore_has_undone`, which expected an exit, and `scenarios::replay_node_restarts_only_if_no_storage_process_remains`.

**Cost.** Protocol 5, and four small calls a second for each replay node. A plain restart of all storage nodes restarts the replay nodes too.
A replay node that reaches no storage node for 2 s delays each request by a second.

**The original script** now fails in its setup, because a restore revokes the passwords of its agents. With `--keep-credentials` in its plan, it passes.
`test_replay_node_that_was_paused_during_a_restore_serves_no_abandoned_grant` is that version, since the test above has no users. A model-written tester noticed that it lacked the script's ten config changes, which it now has.
