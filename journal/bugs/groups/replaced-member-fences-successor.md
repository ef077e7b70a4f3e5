# After a failover, a replaced static member fenced its successor

**Found by** a model-written tester: `replaced_member_fences_successor`.

**Symptom.** The old process got `UNKNOWN_MEMBER_ID`, joined as a restart, and consumed beside its successor until that got a fatal error.

**Cause.** A new coordinator fenced nobody for a member that had sent it no heartbeat, since the sender can be a later process whose rebalance was not stored.

**Fix.** A static member's ID has the shard, the term and a count of joins. An ID that was issued before the stored one is fenced. Comparing generations was rejected, since they
start again in an empty group and JoinGroup has none. IDs of release 0.4 have no order, and keep the old rule.

**Test.** `replaced_static_member_is_fenced_after_a_failover`.

**Cost.** Such an ID is 41 bytes longer.
