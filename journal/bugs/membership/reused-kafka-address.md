# Another cluster on a node's Kafka address acknowledged a producer's records

**Found by** the review of [a second cluster on a reused address](second-cluster-on-reused-address.md).

**Symptom.** A running producer dialed a stopped node's address, and the cluster that now had it stored and acknowledged its record.

**Cause.** Produce up to version 11 names topics by name, and no request names the cluster.

**Fix.** The producer ID is the one value that such a request has from its cluster. From protocol 5 it has 14 bits of the cluster's UID, and a node closes the connection
that sends another cluster's. An error code would make the client ask that node for metadata. The shards allocate IDs as before, and the tagged form is computed from theirs, so no stored format changed.

**Tests.** `test_producer_of_another_cluster_is_disconnected`, `ids_stay_unique_and_keep_their_time_whether_or_not_the_tag_fits`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_node_refuses_a_client_of_another_default_cluster` with release 0.4.

**Cost.** A producer that outlives its cluster's erasure times out until it is restarted; the node logs why. Each batch's header is parsed once more; not measured.

## What remains

- A request without a producer ID is byte for byte that of a client which was configured with this address, so a refusal would refuse that client too. The same holds for
  a producer that asks the other cluster for a new ID. `tests/known_bugs/reused_kafka_address.py` shows the first case.
- One pair of clusters in 16,384 has the same tag, and a restored copy has its original's.
- An ID has no tag if it precedes protocol 5, or is from a shard above 2,047. Until [protocol 7](../restores/untagged-producer-survives-restore.md), neither had one beyond a shard's first 128 in one second.

## A cluster ID for each cluster

The audit of 0.4.0 found that every cluster reported the ID `forklog` by default, which disabled the check of ApiVersions 5. A cluster that forms with protocol 7 now reports `forklog-` and its first UID, unless
`cluster_id` has another value. An upgraded cluster keeps its ID, since links and clients have stored it. `test_node_refuses_a_client_of_another_default_cluster` shows it.
[A restore keeps the ID](../links/restored-source-changes-cluster-id.md).
