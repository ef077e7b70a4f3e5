# An agent's transactions stalled production, and took its memory and disk

**Found by** model-written testers.

| Script | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `agent_aborts_stall_production.py`, `abandoned_agent_transactions_stop_production.py` | Appends waited 10 s | Each aborted partition scanned the table of aborts twice, in apply | An index by number, with the same victim. Additions and ends are paced by participant. |
| `agent_transactions_fill_disk.py`, `agent_transactions_exceed_memory.py` | Production was refused; nodes took 1.2 GB | No command passed admission, and the limits counted participants | New producers and additions are refused like appends to forks. From protocol 7, long names count against the limit. |
| `transaction_listings_exceed_memory.py` | Twice the memory limit | Each listing reserved 128 KiB | Agents collect one listing at a time, and reserve its size before the next starts. |

A service's listings still reserved nothing: 300 of them took a node with a limit of 256 MiB from 87 to 1,456 MiB. They now take turns likewise, with their own lock and production's budget for large responses.
2,000 listings of an agent are never refused, and took that node to 129 MiB.

The refusal is `COORDINATOR_LOAD_IN_PROGRESS`, which clients already get during an election. Commits, aborts and epoch bumps are never refused.

**Measured** on 32 cores with a load average above 100. With the index and before ends were paced, production's slowest append beside 100 wide aborts took 2.2 and 0.8 s in two runs, against 0.9 s beside commits. A profile of the second had no scan left. An unoptimized build took 12 s then, and 10 s with paced ends, so it still fails that script; the cause is untraced. The listings' peak was 184 MiB, and that of the open transactions 312 MiB in an unoptimized build, both with a limit of 256.

**Tests.** `agent_ends_its_transaction_but_adds_nothing_while_forks_lack_disk_space`, `long_names_count_against_the_participants_of_agents`, `test_abort_is_charged_for_each_partition` and
`test_concurrent_listings_stay_within_the_memory_limit`, whose listings took 193 MiB on release 0.4 and 25 MiB with the fix.

The index has two unit tests, which measure no time. `eviction_does_not_scan_the_table` adds an entry that only a scan can find, and failed with the former scan put back.
`index_evicts_the_same_aborts_as_a_scan_after_replacements_a_restart_and_a_split` failed in each of three runs that left the index stale: at a replacement, at a restart and at a split.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_abort_is_charged_for_each_partition` with release 0.4;
`agent_ends_its_transaction_but_adds_nothing_while_forks_lack_disk_space`, `long_names_count_against_the_participants_of_agents` with the fix disabled.

**Cost.** An agent's addition of 2,000 partitions takes about 90 ms of the pacer's initial rate, by calculation, and so does its end. Not measured.
