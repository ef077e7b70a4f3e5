# Only a command restores a cluster

## Problem

A restore was a start on copied files, and kept the cluster's UID. The nodes inferred it: from suspect disks on all replicas, from a step of
1,000 in the controller's term, and from a list of the controller's leaders in the map. Scripts showed what that missed:

- Two old copies and a lagging third replica looked like a restore, and lost 20 of 20 acknowledged records.
- Nodes that had joined after the backup acknowledged records in the abandoned history.
- A returning node could not tell a new member from such a node, so it refused that member's map, and a majority elected no leader.
- A change of bucket left no trace, so a majority with the old URL continued in the old bucket.
- `cluster recover` on a node with an old map ignored a running member with later logs.

## Design

| Question | Decision |
| --- | --- |
| How do 60 nodes agree on a new UID? | `restore plan` draws it once. `restore node` writes it into the node's map, and the controller's leader commits it before it serves anything. |
| What is a backup? | One archive and one manifest for each node. An archive is no data directory, so it needs no seal. |
| When is a backup mixed? | When a node's WAL remembers a later position of a peer than that peer's backup has. Every other combination is a state that crashes could have left. The check compares no clocks. |
| What stops copies? | A suspect replica stalls if the recovering voters form a quorum, as one that has lost data already did. The marker of a restore, or `confirm-disks`, lifts that. |
| When does an old node stop? | When a successor answers at the addresses of most common members. |
| Who may write objects? | `owner` names the restored UID. Keys keep the first UID. |
| How does a bucket move? | The catalog and `owner` both record the destination URL and the last claim. A copy with an earlier claim is refused. |
| Can a late claim undo a move or a takeover? | Not on S3: a renewal uses `If-Match`. A directory has only a comparison before the write, and relies on the catalog. |

## Options that were rejected, none measured

- A restore name that the operator gives to each node, and from which the UID is derived. A script would repeat the name, and so the UID.
- A UID that the restored nodes negotiate at their first start. It needs no plan, but a drill and a real restore of one backup know the same addresses,
  and could negotiate with each other. A mixed backup would also be found only after all copying.
- Stopping an old node at the first successor that it finds. One node of a drill on a production machine would then stop production. So would a
  drill on the machines of removed nodes, if their addresses counted.
- Letting `confirm-disks` end a recovery at once. That would also help while a third node is down, but a wrong confirmation would lose records
  that the most recent log still has.
- A backup of a running cluster. It needs a consistent cut across all shards and the catalog.

## Failures

Stalling suspect replicas seemed to be enough for two old copies. `two_old_copies_and_a_lagging_replica_wait_for_the_current_disks` still lost
20 records once one current disk had returned. The other copy had kept the first copy's answer as its bound, and so voted without the records.
A stalled replica now discards the answers of recovering members. The same code handles two empty disks.

A recovery of an emptied controller once reused the IDs from after a restore, probably because no shard had applied a lost fork's append yet.
The map now holds the last ID that the restore skipped.

A confirmation was first kept only in memory. A simulated power loss just after it stopped a shard again, so it is now stored with the disk's incarnation.

## What stayed

The claims, the owner's disks and the announcements of a suspended copy still limit the damage of a start on raw volume snapshots. So does the
3 s wait of a one-node cluster before it takes clients. The 3 s wait of a suspect sole voter is gone. Entries of release 0.3 that record
leaders or skip IDs are still applied, but no longer proposed.
