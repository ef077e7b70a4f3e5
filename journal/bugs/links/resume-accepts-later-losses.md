# A resumed link accepted later losses until it had caught up

**Found by** a model-written tester, by reading. Release 0.4.0 has the same code.

**Symptom.** After `link resume --accept-data-loss`, an open transaction kept the copy below the source's end. The source deleted further records while no process ran, and the link skipped them without a stop.

**Cause.** `accepts_data_loss` stayed set until the copy reached an end of the source. Meanwhile it turned off the checks for deleted records, purged tombstones and forced recoveries.

**Fix.** The first applied report clears it. The checks for tombstones would then refuse the accepted loss again, so they continue from that report's `purged_offset`, time and `delete.retention.ms`.
A report of release 0.4 has no details, and is applied as before.

**Tests.** `test_resume_accepts_no_later_loss` and `link_stops_at_a_purge_after_an_accepted_one_although_it_has_not_caught_up`.
The first [passes with release 0.4](../testing/link-tests-on-release-0.4.md), which takes the last stable offset for the source's end, and so clears the flag despite the open transaction.
That trigger needs a link that takes the high watermark for the end, which only the unreleased builds from `fc328168` until this fix (`dc522bdd`) combined with the bug. None of them was run.
A backlog shows the bug in release 0.4 too: in `test_resume_accepts_no_later_loss_within_a_backlog`, a proxy withholds the last record, and that release skips the second loss without a stop.

**Cost.** A copy with holes that needs longer than `delete.retention.ms` to catch up stops again. The acceptance still covers a loss between the command and the link's next read.
For a Kafka source, it also covers older tombstones that are purged within `delete.retention.ms` after that read, since Kafka does not report its purges.
