# A follower across a cut link fell behind without limit

**Found by** the measurement of [one cut link](../../decisions/cut-links.md).

**Symptom.** Each shard that one end of the link led had two current replicas until the link was repaired.

**Cause.** The third node relays calls, but not Raft's messages, and nothing moved the leadership.

**Fix.** A replica counts as impaired while its node reaches another member of its group only through a relay. After 10 s, its leader hands over to a follower without that
impairment, and does not take the group back while it lasts. It is the least severe impairment. Relaying Raft's messages was not built: it would load the third node as much.

**Test.** `node_that_reaches_both_ends_of_a_cut_link_leads_until_it_is_repaired`.

**Cost.** Two changes of leader for each affected group. In a cluster of three, one node leads all shards meanwhile; its throughput was not measured. It needs protocol 5.
