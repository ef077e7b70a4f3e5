# A new cluster's first leader handed over during a test

**Found by** repeating the strict expected failures: `test_addition_is_late_after_its_coordinator_has_moved_away_and_back` raised `TimeoutError` in 1 of 12 runs.

**Cause.** Node 2 had won the first election of a shard whose preferred leader was node 1. The test paused node 2, and then waited for a leadership that does not return to it.
On a busy host, 7 of 287 new clusters started with such a leader. It hands over after 3 s, which any test that has looked up a leader can notice.

**Fix.** `run_cluster` yields a new cluster only once each shard has its preferred leader. Clusters whose tests create each node do not wait.

**Cost.** One `cluster status` for each new cluster of several nodes.
