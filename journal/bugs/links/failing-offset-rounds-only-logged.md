# No status showed that a link copied no group offsets

**Found by** a model-written tester, with [offsets above 64 MiB](large-offsets-never-copied.md), also in release 0.4.0.

**Symptom.** Each round of group offsets failed. `link status` said `following`, and the cluster listed no problem, so the missing offsets showed only after a failover.

**Cause.** Only the link process knew the error, and logged it.

**Fix.** From the third consecutive failure, the process commits the error to the link's first partition, and a successful round removes it. `link status` and `cluster status` show it.
It needs protocol version 7.

`link status` of release 0.4 could not decode a status with that field. Its request now gets none, and the present command sends `GetFullStatus`.

**Tests.** `test_status_shows_why_group_offsets_are_not_copied`, `test_command_of_release_0_4_shows_a_status_with_an_offsets_error`.

**Cost.** One small entry for each round; not measured.
