# A fork by time skipped records between two postdated runs

**Found by** the independent test of the core. **Partly fixed.**

**Symptom.** A backfill had 1,100 records dated tomorrow, 100 of 3 hours ago, 5,000 dated tomorrow and 100 of 1 hour ago. A fork at `-2h` had 0 records instead of 1,200.

**Cause.** After 1,024 postdated records, the search bisected the rest of the log as if it had one run.

**Attempt.** A build without the bisection was always right, but read the whole run. On 500 MB from a producer whose clock is an hour ahead, it took 0.05 to 0.14 s,
and on 20 GB before compression 2.3 s, all from memory. Such a producer makes a whole log one run, and no summary has a minimum timestamp. So every fork by time would read that log from
the fork point to its end, from the object store too, and would pass the 30 s of a call between nodes on a large log. That failure was not measured.

**Fix.** A query scans for up to 1 s, for all its partitions together, and bisects only afterwards.

**Still open.** Runs that take longer to read, also because the node is slow. A [limit on the search](../../decisions/postdated-records.md#the-limit-of-a-search) has since replaced the bisection.

**Test.** `ordinary_records_between_two_long_postdated_runs_decide_the_fork_point`.

**Cost.** Up to 1 s of reads for a fork by time that meets a long run.
