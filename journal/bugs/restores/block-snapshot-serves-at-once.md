# A block snapshot of the one-node period served before its running peers reached it

**Found by** the review of the proof for [a restored first node](restored-first-node-leads-alone.md), which assumed that the peers have 3 s to reach the node.

**Symptom.** The first node of a grown cluster started on a block snapshot from before the growth, while its peers ran. With the peers paused for its first 1.5 s, it acknowledged 31 to 33 records that the cluster lacks, in 3 of 3 runs. Without that pause, on one machine, it lost none.

**Cause.** Only a suspect disk waited 3 s. A block snapshot is trusted, and names no peer to compare itself with, so its replicas led at once.

**Fix.** A node whose stored map has one member opens its Kafka and HTTP services 3 s after its start. It answers peers meanwhile, and stops leading once it has their map.

Starting a recovery instead was rejected: a crash during it would leave the disk suspect, and the node would then wait for the operator.

**Test.** `scenarios::block_snapshot_of_the_one_node_period_answers_no_client_before_its_peers_reach_it`.

**Cost.** Each restart of a one-node cluster takes 3 s.
