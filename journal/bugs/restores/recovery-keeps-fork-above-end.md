# A forced recovery kept a continuous fork that started above its end

**Found by** the independent test of the operator's tools.

**Symptom.** A continuous fork was created while the later survivor lagged. After the recovery its range was "70 to
30", and it acknowledged appends that no read returned.

**Cause.** `RewindShard` skipped every extent that a continuous fork follows.

**Fix.** `RewindCheckedShard` drops a continuous fork whose fork point is above its parent's recovered end, also if it
inherits nothing below that point. A fork with an earlier point is rewound with its parent.

**Test.** `recovery_drops_a_continuous_fork_whose_point_is_above_the_end` in `forklog-core`.

**Cost.** It needs protocol 5.
