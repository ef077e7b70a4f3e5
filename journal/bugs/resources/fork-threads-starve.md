# Fork threads starved on a busy host

**Found by** the client fault matrix, which then raised the threads' priority itself.

**Symptom.** While other processes kept all cores busy, appends to forks were stored but unanswered for up to 90 s.

**Cause.** Under `SCHED_IDLE` a thread has 3 shares of a core against another's 1,024. Its timeouts run on the same threads.

**Fix.** A thread of normal priority samples the fork threads' scheduler statistics every 250 ms. Once one has waited for a core for
most of that time, all get normal priority until 5 s after the last such wait. The matrix now runs with the shipped priorities.

**Rejected,** unmeasured. A timed task on the pool cannot tell starvation from the pool's own backlog. A permanently higher priority
would cost production its preemption on every host.

**Test.** `test_starved_fork_threads_get_normal_priority`.

**Cost.** On a saturated host, fork threads compete with production's; the effect on its latency was not measured.

**Without privilege.** Linux lets a thread leave `SCHED_IDLE` only with `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20. A node tries that on a
temporary thread. If it fails, fork threads use `SCHED_BATCH` with a slice of 10 ms. Beside 32 busy processes on one core, an append of 500 KB to a fork
then took 0.3 s instead of 8.0 s. A nice value of 19 was rejected unmeasured: it has 15 shares, and cannot be undone either.
The cost to production's latency was not measured. The test is `test_fork_threads_avoid_an_idle_priority_that_they_could_not_leave`.
