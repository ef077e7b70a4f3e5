# The workload refreshed the routes of another role

**Found by** `each_fault_alone_causes_no_violation`, seed 1054 with `ReplayRemove`, after an unrelated change had shifted its timing.

**Symptom.** One client sent ListOffsets to a follower for 120 s, although each of its Metadata requests succeeded.

**Cause.** A defect of the workload, not of the server. It keeps routes for two roles, storage and replay. Once the last replay node is removed,
the storage nodes have both. A cached connection kept the role with which it was opened, so Metadata updated that role's routes while the client
read the other's. A temporary trace showed that mismatch on all three connections of the blocked client.

**Fix.** `connect_to_node` gives the connection the client's current role. No limit, fault, seed or check changed.

**Test.** The same seed, run with and without the change on one build. **Cost.** None.
