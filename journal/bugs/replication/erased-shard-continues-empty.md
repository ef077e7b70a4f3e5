# A shard whose replicas were all erased continued as an empty log

**Found by** the independent check with stock clients, and reproduced by the test of the known bugs: a read returned 0 of 200 records, the next append got offset 0, the sweep deleted the shard's objects, and the status was healthy.

**Cause.** Three empty replicas are also how a new group starts, and the map did not say which it was.

**Fix.** A group's first leader commits its configuration again as version 1, and the map records that like any other. Empty replicas start a group only at version 0, and otherwise
[wait for `cluster recover`](two-replaced-disks-continue.md). A flag in the map would have changed its format; earlier releases already apply this entry.

The map has the version about a second after the first election, if the controller is up. Until then, three erased replicas leave no trace of a leader on any disk.

**Test.** `scenarios::shard_whose_replicas_were_all_erased_waits_for_the_operator`.

**Cost.** One more entry in each group's log, once.
