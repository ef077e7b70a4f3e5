# An erased node that restarted again confirmed an old map

**Found by** the audit of 0.4.0. A model-written tester showed it with `restarted_empty_node_confirms_old_map.py`.

**Symptom.** One node had missed two changes, one was down, and one was erased and restarted twice. Metadata then omitted a topic, and had 2 of 6 partitions.

**Cause.** The erased node took its peer's old map and stored it. Only a start without a stored map counted as unconfirmed.

**Fix.** A node stores no map until the controller has confirmed one, so the next start is without a map again. A marker file would do the same,
but backups and earlier releases would have to know it.

**Test.** `tests/consistency/test_erased_nodes.py`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_restart_does_not_confirm_an_old_map` with release 0.4.

**Cost.** Until then, a restart finds its peers through its settings, as the first start did.
