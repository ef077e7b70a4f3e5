# One fast clock made the check `keys` miss a conflict

**Found by** the independent test of the core.

**Symptom.** A node whose clock was 10 s ahead created a fork with `fork.partitions`. The records that an excluded partition received in the next 9 s were never searched.

**Cause.** The search starts at the fork's `created_at_ms`, which is a time that is not too early. It needs one that is not too late.

**Fix.** Such a fork also stores the lower median of the clocks, as an internal config. Moving `created_at_ms` itself would weaken the checks of late requests, which need the other bound.

**Test.** `conflict_in_an_excluded_partition_is_found_although_a_fast_clock_dated_the_fork`.

**Cost.** One more config in that fork's descriptor. A fork from before protocol 5 has none, and is searched from 60 s before its creation, which is as far as one clock of three can be ahead. That can refuse a promotion for an older record.
