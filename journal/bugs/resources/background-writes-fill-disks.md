# Passes and splits filled all disks

**Found by** a model-written tester (`pass_fills_disks.py`, `pass_fills_disks_without_store.py`, `split_fills_disks.py`, `stalled_split_fills_disks.py`).

**Symptom.** Appends to every topic got `KAFKA_STORAGE_ERROR`: every 9 s during a pass, and for good during a split, which could not be cancelled.

**Cause.** A pass checked its own disk once, with an estimate from the share of surviving records, and not at all with an object store. A split checked nothing. While a
replica was down it repeated its round each second, and retention frees no copy of a pending child.

**Fix.** `BackgroundWrites` admits each entry of a pass and each copy of a split by the disk reports of the nodes that get it, and refuses at 90%. Reports lag, so
a node writes at most a third of the headroom in a second. If its input does not fit, a pass first computes the exact size of its base without writing it, since a
base that fills the disks and is then deleted can stop continuous forks.

A split that is refused is abandoned: it goes through the usual freeze, import and release with no partition and no key, after which the child frees its copies. The
child imports the bounds that the parent has frozen, so two leaders of the child cannot disagree. Release 0.4 imports the pending bounds, so this needs protocol version 7; until then
the split waits. A round leaves out the replicas that are down, as the last round always did, and none starts without the controller.

**Tests.** The four scenarios of `capacity/background_writes.rs`.

**Cost.** An abandoned split leaves an empty shard, and the controller does not split that parent again by itself. A split can end with two complete replicas. On a
disk that is nearly full, a pass reads its input once more. Not measured.
