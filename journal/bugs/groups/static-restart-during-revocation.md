# A static member's restart left partitions without an owner

**Found by** the independent test of access and the object store. Release 0.2 has it too.

**Symptom.** A member with `cooperative-sticky` was killed in its revocation callback, and restarted within its session. The group was stable, and nobody read 2 of 4 partitions.

**Cause.** The second round of a cooperative rebalance depends on the revoking member's join. Its restart counted as a static one, which starts no rebalance. By its source, Apache Kafka does the same.

**Fix.** A restart rebalances if the replaced member had joined with a partition that its assignment lacks.

**Test.** `restart_rebalances_only_if_the_old_member_had_partitions_to_revoke`.

**Cost.** That one rebalance.
