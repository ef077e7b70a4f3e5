# A shard whose replicas were all erased continued as an empty log

**Found by** the independent check with stock clients, and reproduced by the test of the known bugs: a read returned 0 of 200 records, the next append got offset 0, the sweep deleted the shard's objects, and the status was healthy.

**Cause.** Three empty replicas are also how a new group starts, and the map did not say which it was.

**Fix.** A group's first leader commits its configuration again as version 1, and the map records that like any other. Empty replicas start a group only at version 0, and otherwise
[wait for `cluster recover`](two-replaced-disks-continue.md). A flag in the map would have changed its format; earlier releases already apply this entry.

**The first fix left two windows.** The map got the version about a second after the first election, or never without a controller, and the shard
served meanwhile. And an erased node takes its map from any peer, whose copy can predate that record. Now:

- A shard's leader acknowledges and answers nothing until its own map has the version. Later leaders have it already.
- A node creates a replica at version 0 only from a map that the controller has confirmed since the process started.

Holding back readiness or the creation of topics instead was only reasoned about: clients can write to a node that is not ready, and group offsets and producer IDs need no topic.

**Tests.** `scenarios::shard_whose_replicas_were_all_erased_waits_for_the_operator`, `scenarios::shard_acknowledges_nothing_until_the_map_has_recorded_its_formation`
and `scenarios::erased_replicas_start_no_empty_shard_from_a_map_that_predates_its_formation`.

**Cost.** One more entry in each group's log. Each shard needs the controller once before it serves, also after an upgrade from a release whose map lacks the version.
