# Forks that exist only during the copies cancel an automatic split for good (partly fixed)

**Found by** a model-written tester: `tails_cancel_automatic_split`. It is a regression of [the limit on tails](split-freeze-stops-production.md). Release 0.4 has no such limit, and was not run.

**Symptom.** A cluster grew from 3 to 6 nodes, and an agent wrote 40 forks of 2,000 partitions during the copies. Two of three splits were abandoned, and not repeated after the forks' drop.
The nodes led 333, 334, 666, 667, 0 and 0 partitions, and the status had no problem. Nothing is lost. With the forks written before the growth, the splits were deferred, and the topic spread.
Ordinary load suffices: under `bench --profile freight`, 1 and 2 of 6 splits were abandoned in two runs, the latter at about 26,000 tails.

**Cause.** The limit uses the abandonment for full disks, and `core/src/placement/growth.rs` never proposes a parent whose last split was abandoned.

**Fix.** A started split is abandoned only at four times the limit, which `freight` did not approach.

**Fix to try** for the rest. A split could store the reason for its abandonment, so that the controller repeats one for tails. The status could name deferred and abandoned splits.

**Test.** `started_split_finishes_with_four_times_the_tail_limit`. With a quarter of the default limit, the script is an expected failure in `tests/known_bugs`.
