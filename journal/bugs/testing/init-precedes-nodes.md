# The harness ran `cluster init` before its nodes answered

**Found by** a test's setup that timed out on a loaded host. A model-written tester reproduced this cause on slow disks. The original log was not kept, so it may have had another.

**Symptom.** With 0.45 s for each sync, `cluster init` failed with "no response ... within 5s". With 0.3 s it succeeded.

**Cause.** `Cluster.initialize` ran the command right after it had spawned the nodes. A new node binds its listeners, and answers only after about 18 syncs in sequence.
The command's first connection has 5 s, whatever its `--timeout`.

**Fix.** `initialize` first waits until each storage node has exited, or its `/readyz` no longer says that it is recovering. The independent check already repeats the command.

**Test.** None in CI. On FUSE disks with 0.45 s for each sync, `initialize` failed without the wait, and succeeded with it, in one run each.

**What remains.** An operator's `cluster init` still ignores `--timeout` for its first connection. With 1.5 s for each sync, it also exceeds its 30 s once it is connected. A repetition succeeds.

**Cost.** One request to each node.

## Verdict on a replaced script

The same tester compared `rebuilt_replica_needs_controller` with [its replacement](../producers/rebuilt-replica-needs-controller.md), `test_replica_that_was_rebuilt_without_the_controller_counts_for_appends`.
Both pass, and both fail with `max_protocol_version=6`, which turns the fix off. The test adds a restart, but **it is looser in time:**

- The script killed node 7 at 3 s after the replica was in sync. The test waits up to 60 s for the file `cluster-map`, so a first grant that takes 3 to 60 s would pass.
- The last append has 40 s instead of 15 s.

The tester proposed the script's two limits. They were not adopted, since they would assert a speed, and a loaded host can exceed them.

## Verdict on the changes to the harness

Another model-written tester, who wrote neither, read the changes to `tests/support/node.py` and `kafkajs_driver.py` since `91245406`. **Neither weakens a test.**

- `is_ready` gives the same results as before. It now also reads the short body. `has_started` compares that with the text of `check_readiness`; after a change of that text, the wait would end early, as it did before this fix.
- Only `initialize` waits for it, and a node that exits still fails the following command. The wait hides the timeout of `cluster init` from all tests, so that remainder has none.
- `kafkajs_driver.py` lost only `format_batch`, whose sole caller was the script of a fixed bug.
