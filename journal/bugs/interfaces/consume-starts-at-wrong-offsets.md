# Four ways in which `consume` and a reset chose wrong offsets

**Found by** a model-written tester. The tests are in `tests/operations/test_consume_positions.py`.

| Script | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `consume_ignores_pending_offsets.py` | A group repeated the input of an open transaction, whose commit then moved it back. | OffsetFetch lacked `require_stable`. | A member, a reset and a deletion of offsets wait for such a transaction. A listing does not. |
| `consume_accepts_offset_above_end.py` | `--group --until-end` exited with 0 while the group's offset was above the end, and later skipped records. | Any position at or above the end counted as finished, before a fetch could refuse it. | A position above the initial end is compared with the present one. If it is above that too, the command waits for the fetch, continues at the start, and exits with 1. |
| `consume_misses_added_partition.py` | A partition that was added during the start was never read. | The watch began with a later partition count than the assignments. | It begins with their count. |
| `relative_time_uses_client_clock.py` | `--since -10m` and `--at -10m` skipped records on a machine whose clock was ahead. | The argument parser resolved them. | The commands take the time from the cluster's status, which has a new field. With release 0.4's nodes they still use their own. |

**Cost.** A relative time takes one status request. A reset fails if a transaction holds its offsets for longer than `--timeout`. Not measured.
