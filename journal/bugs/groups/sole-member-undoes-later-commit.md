# A sole member's delayed commit undid its later one

**Found by** a model-written tester, with raw requests. It was a regression of [accepting a sole member's earlier generation](kafkajs-rereads-after-its-own-rejoin.md). No release has it.

**Symptom.** A heartbeat and a commit of offset 5 in generation 1 were delayed. The member reconnected, joined generation 2, and committed 10. The stored offset was then 5, so the group repeated records.

**Cause.** The heartbeat's response makes the commit [count as recent](../late-requests/strict-rules-refuse-admin-clients.md#verdict), and its generation no longer fenced it.

**Fix.** An earlier generation is accepted only on the connection of the member's last JoinGroup, where the commit cannot have been sent before that join. And each commit fences the generations before its own.
The second rule alone would miss a member that commits in generation 1 on its new connection, and then rejoins. The first alone would miss a commit that is delayed behind the join.
kafkajs, which needs the earlier generation, joins and commits on one connection.

**Tests.** `earlier_generation_of_a_sole_member_is_fenced_by_its_later_commit`, `earlier_generation_of_a_sole_member_is_fenced_outside_the_connection_of_its_rejoin` and `test_delayed_commit_of_a_sole_member_does_not_undo_its_later_one`.

**Cost.** 16 bytes of memory for each member. Kafka refuses all the commits that these rules refuse.
