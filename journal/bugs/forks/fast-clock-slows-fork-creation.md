# A producer's fast clock slows the creation of forks

**Found by** the independent test of the fix that scans a run of postdated records for up to 1 s.

**Symptom.** A topic had 6 million records that were dated 1 hour ahead. At 500 forks a minute with `fork.history.ms`, the median creation took 1,021 ms, and the node used 21.5 s of CPU time in 13 s.
Before that fix, they were 8 ms and 0.8 s, and with a correct clock they are 5 ms and 0.7 s. All creations succeeded.

**Cause, by reading.** `skip_postdated_records` scans until its deadline, and each creation scans the same run again. It is a regression, and the cost of that fix:
bisecting at once can miss ordinary records between two runs, which is a wrong answer.

**Fix.** None was attempted: it was found shortly before the release.

**Test.** `tests/known_bugs/fast_clock_slows_fork_creation.py`, an expected failure.

**Fix to try.** Store in a chunk's summary whether all its records are postdated, and skip it unread.
