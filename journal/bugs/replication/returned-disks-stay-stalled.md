# Intact disks were distrusted after one start on empty directories

**Found by** the review of the fix for [two replaced disks](two-replaced-disks-continue.md), which caused it. Two nodes started once without their mounts and returned on their disks. No group elected a leader again.

**Cause.** Peers remembered the empty directory's incarnation from its first frame. The intact disk then looked rolled back, and two such disks like a lost majority.

**Fix.** A disk sends its position only once a replica has sent a Raft message or left recovery. Until then nothing depends on it, and peers keep comparing with the previous disk, so an old copy of that is still detected.
The position is of the whole host. So an empty host takes part in no group while one of them is stalled, and first waits two election timeouts for the answers that would show that.

Rejected: treating the returned disk as merely suspect. If its replacement had acknowledged entries with a node that was erased later, they would be lost silently.

**Tests.** `scenarios::intact_disks_that_return_after_a_start_on_empty_ones_need_no_operator`, and `scenarios::disk_that_returns_after_its_replacement_has_acknowledged_entries_has_lost_data` for the rejected rule.

**Cost.** An erased node starts to copy 1.2 s later. While one of its shards waits for `cluster recover`, its other shards stay at two replicas. No format changes.
