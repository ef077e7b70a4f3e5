# Who owns a prefix

## Problem

A sweep deletes what its cluster does not know. A cluster that is restored beside its original would delete all of the original's newer
history. A node with another bucket, or with a directory that is not shared, would upload what no other node can read.

## Design

| Hazard | Mechanism |
| --- | --- |
| Another cluster | The object `owner` is created conditionally, and names the cluster's random ID. |
| Nodes with different stores | The catalog binds the cluster to the random ID in `owner` only once every storage node reports it. A copy of the prefix has that ID too, so after each start a node needs a new claim that [a majority finds](../bugs/object-store/stale-bucket-after-move.md). |
| A node that loses its mount | Each upload reads `owner` between its write and its read-back. The periodic read alone [lost records](../testing/independent-check.md#check-of-replay-nodes-and-the-object-store). |
| A restore of files | It gives each disk a new incarnation. The map lists the owner's incarnations, and a listed node vouches for a new disk. After a restore of all disks, none is listed. |
| A restore of volumes, which no node can see | After each start and every 10 minutes, the owner commits a new claim, and then writes it to `owner`. A copy finds a claim that it has not committed. |

A copy neither uploads nor evicts either, since the original would sweep its objects. A running node uses its stored map, so its uploads
go on without the controller.

## Rejected, none measured

- A lease in the store that lapses: a copy would take over during a long outage of the original.
- A setting that marks a restore: it is the one that gets forgotten.
- Epochs in the listing as evidence of another history: both clusters fence at about the same times.
- Taking the URL from the map, for a node without the setting: it would also lack the credentials, and would ask the instance's metadata service.

## What remains

A volume snapshot that starts before its original gets the prefix. It [deletes nothing while the original runs](../bugs/restores/snapshot-copy-sweeps-original.md).
