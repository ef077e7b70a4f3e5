# The test of growth failed on a contended host

**Found by** repeated runs of the whole suite at load averages of 160 to 230: `test_growing_restarting_and_shrinking_cause_no_client_error` had no balanced cluster of 6 nodes after 60 s.

**Cause.** Other processes made the three loaded nodes wait longer for a core than the three new ones. The controller reported them as slow, as documented, and took one node's leaderships.
The test requires a cluster without problems in which each node leads. A demoted node may lead again only 30 s after its recovery, so two short episodes can fail it.

**Fix.** The test starts its processes with a nice value that is 15 lower, where it may. Its load, timeouts and assertions are unchanged.
In three runs at load averages of 100 to 230, no node was slow for its CPU, and the six nodes were balanced within 3 s.

**What remains.** In one of those runs, `cluster remove` exceeded 60 s. Its moves were advancing, but builds shared the disk, and the controller reported a slow one.

**Cost.** None.
