# An unreadable checkpoint was never repaired, and one hung read stalled all history

**Found by** a model-written tester (`unreadable_checkpoint_is_never_repaired.py`, `hung_read_stalls_all_history.py`).

**Symptom.** With EIO from a checkpoint, the replica stayed out of sync, and its node exited at the next start. With one hung read of a segment, no lagging consumer of that node got a record.

**Cause.** Only corrupt or missing content counted as damage. A read kept its scheduler's permit without a timeout, and the depth of catch-up reads starts at 1.

**Fix.** On a node with peers, a range of a checkpoint that fails three reads is damage, so the replica installs a peer's. A single node keeps the error and retries.
A step of a segment read fails after 10 s, which releases the permit and has the segment verified and repaired. An unreadable WAL file or blob still ends a start.

**Tests.** The two scenarios of `unreadable_files.rs`. `test_node_with_peers_starts_with_an_unreadable_wal_file` is an expected failure. Its error is EISDIR instead of EIO, and a blob has no case.

**Cost.** One timer for each read of a segment. Not measured.
