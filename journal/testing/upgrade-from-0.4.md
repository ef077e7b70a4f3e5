# Upgrades from 0.4 under faults

A model-written tester ran [the independent check](independent-check.md) three times while it upgraded three nodes, one at a time between the faults, from release 0.4 to commit `602c9279`.
A fourth run stayed on 0.4. The table counts the violations of each check.

| Run | `no_loss` | `latest_record` | `compaction_lag` | `promotion_conflict` | `sequential_model` | After the last node's upgrade |
| --- | --- | --- | --- | --- | --- | --- |
| Only 0.4, derived workloads | 12 | 49 | 175 | 13 | 7 | |
| Upgrade, derived and transaction workloads | 7 | 12 | 1 | 10 | 3 | 0 |
| The same with an object store | 11 | 27 | 43 | 4 | 6 | 0 |
| Upgrade, default workloads | 0 | 0 | 0 | 0 | 0 | 0 |

Release 0.4 alone shows the same five kinds of violation, and none of them occurred after the last node's upgrade. The single violations were not traced to their causes.
The first upgrade also had one violation of `no_spurious_error` in the transactions, which matches the [known issue](../../docs/known-issues.md) of `abort_transaction` with a batch in flight.
