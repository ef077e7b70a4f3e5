# Two moves did not end after their snapshots (open)

**Found by** the simulator's seed 1600176 on `199502d4`, which failed in both runs: `forklog-simulator 1600176 --trace info`.

**Symptom.** During `ErasedInitialNodes`, three draining nodes still had replicas after 120 s, while the status was `Healthy` and listed no problem. No check had found a lost record until then.

**Cause.** Not traced. The new replicas of both shards installed their last snapshots at 51 to 57 s, and none became a voter in the following 109 s. One repaired a segment at 61 s.
It is unknown whether earlier builds have the same stall, since a seed's history changes with the code.

**Open.** No fix was attempted, and no test shows it: the seed takes over 3 minutes, and its history would not survive a change.
