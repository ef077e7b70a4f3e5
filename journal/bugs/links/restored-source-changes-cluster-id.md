# A link showed a restored source as following

**Found by** a model-written tester: `link_follows_restored_source_silently`. It came with [a cluster ID for each cluster](../membership/reused-kafka-address.md), and is in no release.

**Symptom.** After a restore of the source, `link status` said `following` with the lag 0, and nothing was copied. `link create --reuse-name` was refused while the link had another topic.
A source that was erased and formed again had the same effect.

**Cause.** A restore changed the Kafka cluster ID, also that of an upgraded cluster. The link failed each metadata read at that ID, before it compared the topics' IDs.

**Fix.** The ID has the cluster's first UID, which a restore keeps. So Kafka Connect, MirrorMaker and every other client see one ID across a restore, as in release 0.4; those two were not run.
If the source has another cluster ID and other IDs for the link's topics, their partitions stop. The refusal of `link create` says how to link the new cluster.

**Test.** `test_link_stops_after_its_source_is_restored_or_replaced`.

**Cost.** A drill has its original's cluster ID, so ApiVersions 5 does not tell them apart. Their topic IDs and producer IDs differ.
