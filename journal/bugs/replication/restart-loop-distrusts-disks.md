# After 256 failed starts, intact disks counted as rolled back

**Found by** a model-written tester: `restart_loop_distrusts_disks`.

**Symptom.** A wrong setting made all nodes restart for five minutes. After its correction, only `recover --accept-data-loss` ended the outage.

**Cause.** Each start records a boot, and the history kept the last 256. It lost the boot that the peers remembered, and an unknown boot is
taken for a rollback.

**Fix.** The history evicts the oldest boot that has written no more WAL records than a later one. The last working boot has written more
than each failed start, so it stays. One entry replaces consecutive evicted boots, and keeps the end of the boot before them, so
the check for a rollback is as strict as before.

**Failed attempt.** Evicting the shortest boot of the older half. A short working boot reaches that half one start before the first failed one does.

**Rejected.** Numbering the boots and accepting any that is older than the history. A rolled-back disk would pass after 256 starts.

**Test.** `failed_starts_leave_the_last_working_boot_and_its_end`.

**Cost.** None. The file's format is unchanged.
