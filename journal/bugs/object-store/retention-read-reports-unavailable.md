# A failed read of retention made the status `unavailable`

**Found by** a model-written tester, with `retention_read_reports_unavailable`. It was a regression of [the report of unreadable records](status-hides-unreadable-records.md), and was never released.

**Symptom.** A node restarted while the object store was down. The status was `unavailable`, with "production's reads from the object store fail", although appends succeeded and no client read.

**Cause.** Retention reads a log's first manifest every 2 s with production's reader, which recorded every failure. So did retention's reads of a base's append times, repacking, and the listing for read-ahead.

**Fix.** Each read of a manifest or an uploaded chunk has a `ReadPurpose`. Only a failure for which a client waits is recorded. Any success still clears one.

**Test.** `test_failed_read_of_retention_leaves_the_cluster_available`. The other three reads have no test of their own.

**Cost.** A corrupt manifest that only retention reads shows in the log and in `forklog_object_damaged_reads_total`, and not in the status.
