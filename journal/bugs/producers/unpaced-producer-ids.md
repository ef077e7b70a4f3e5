# Producer IDs through a replay node were not paced

**Found by** a review of fork work that is not charged.

**Symptom.** Each InitProducerId request of an agent on a replay node became an entry in a production shard at once.

**Cause.** A replay node paces nothing, and the storage node's list of requests to pace lacked `AllocateProducerId`.

**Fix.** The storage node charges it as a request of that replay node.

**Test.** `test_storage_nodes_charge_a_producer_id_through_a_replay_node`.

**Cost.** The agents of one replay node share the turns for these requests.
