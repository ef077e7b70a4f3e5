# A one-node cluster waited forever after a restore or a `chmod`

**Found by** the independent tests of the fix for [a restored first node](../restores/restored-first-node-leads-alone.md). A node with itself as `initial_nodes`, as under `forklog dev --nodes 1`,
never became ready on a copy of its directory, or after a `chmod`.

**Cause.** That fix made a suspect disk wait for a peer under any settings that allowed growth. A node with only itself as `initial_nodes` allowed it, so a cluster that had grown and one that never would had the same settings.

**Fix.** The two now differ. The only node of a cluster admits a second storage node only while its settings name another address, and a suspect disk waits only then.

Ending the wait without the rule for admission would have needed no upgrade step. It was rejected, since the first node of a grown cluster would again lead alone on an old copy.

**Tests.** `scenarios::restored_one_node_cluster_serves_without_the_operator`, which has `initial_nodes` again, `only_node_admits_another_only_once_its_settings_name_one`, and `tests/operations/test_one_node_restart.py`.

**Cost.** Growth from one node needs `seed_addresses` on the first. The new node's log names the setting.

**Current tests.** `c9a8deef` removed that scenario when [restores became a command](../../decisions/restores.md). `test_one_node_serves_after_a_change_of_its_files` remains.
