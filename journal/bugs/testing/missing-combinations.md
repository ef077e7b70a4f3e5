# The checkers' histories lacked the combinations behind known bugs

**Found by** the audit of 0.4.0.

**Symptom.** Release 0.4.0 passed the independent check, although testers then found wrong answers in it. CI's only run had no transactions, compaction, links, TLS,
replay nodes or store. The fault matrix checked no producer's order.

**Cause.** The sequences compared only a promotion's status, and rarely promoted beside an open transaction. No group lagged in a compacted topic. Splits were few, and their topics narrow.

**Fix.** Three generators were added. Each ran against release 0.4.0, and passes on the present code:

| Combination | Generator | Violations on 0.4.0 |
| --- | --- | --- |
| Promotion, compaction and open transactions | `derived_promotions.py` | `promotion_conflict`: 6 dry runs in 60 s, which omitted or invented keys |
| A past branch with a lagging group on a compacted topic | `derived_lagging.py` | `no_loss`: a branch lacked input above its copied offsets |
| Splits beside keyed appends and transactions | `split_workload.py` | `exactly_once` in 2 of 2 runs of 150 s. No fork had a part of a transaction, so it did not catch [that race](../forks/fork-tears-transaction-in-split.md) |

A first version of the split workload appended all the time, under faults. It finished 1 to 5 splits in a run, and found nothing. The appends now start at a split's last step.

CI also runs the derived and the transaction workloads together for 40 s, with TLS, two replay nodes and a store. That passed 12 of 12 runs on a host with a load of 80 to 170 on 32 cores, in 78 to 147 s each.
The fault matrix has the anomaly `reordered`, and passed 6 of 6 runs with it.

**Not in CI.** `--workloads default derived transactions` passed 6 of 8 runs of 60 s on that host:

- In one, the generator edited a continuous fork beyond an open transaction, since it had read the parent with SQL. The reader rightly stopped earlier. The generator was corrected.
- In the other, at a load of 250, the replay nodes' peer handshakes timed out for 50 s after all storage nodes were killed. Transactions then reached their timeout,
  which neither the sequences' model nor `no_spurious_error` allows. A librdkafka admin client also stayed [without a controller](../producers/clients-recover-slowly.md).

Three later runs of all workloads had only the fault `kill_all`, and a proxy that timed each handshake. All passed, in up to 268 s, which keeps them out of CI. None repeated the stall of 50 s.
One was confined to 4 busy cores, where the replay nodes again refused peers with timeouts, and restarted about 17 s after each kill. The proxy held a first message for a median of 10 to 50 ms.
The storage nodes took a median of 0.4 s, and up to 2.2 s, to answer one, and their background threads waited for a core 17 times as long as they ran.
A node accepts a new process only after a second handshake back to it, within the first one's 2 s. So the probable cause is a lack of CPU time. No state that outlasts it was found.

The split workload needs 150 s and depends on races, so it is run by hand.

**Tests.** `test_derived_checker.py`, `test_split_checker.py` and `test_matrix_checker.py` have a mutation for each new check.

**Cost.** About 100 s of CI.
