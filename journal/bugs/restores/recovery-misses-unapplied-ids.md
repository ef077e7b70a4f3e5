# A recovered controller reused IDs that only unapplied entries named

**Symptom.** Release 0.3 had restored a cluster, the controller's disks were erased, and all nodes restarted. After `cluster recover`, a new fork got
the ID 268,435,482, below the 647,819,166 of a lost fork whose records the shards still had.

**Cause.** Release 0.3 does not record in the map which IDs its restores skip, so a recovery asks the shards for their highest ID. They answered from their
applied state. A replica that has restarted applies its last entries only once a leader has confirmed them. It looked like a race, but
a shard with one surviving replica has no leader before the recovery, so there the answer was wrong however long the operator waited.

| Option | Assessment |
| --- | --- |
| Refuse the recovery until each intact shard has applied its log | Not built. It misses the shards that are recovered too. |
| Ask again after the shards are recovered | Not built. The controller serves creations in between. |
| Also count the IDs in unapplied entries | Chosen. An entry that never commits only makes the recovery skip more IDs. |

**Test.** `test_emptied_controller_continues_above_the_id_of_a_lost_fork`, whose last case writes only to shards with one survivor.
