# librdkafka reported a stored batch without its offset

**Found by** the [independent check](../../testing/independent-check.md#finding-4-a-delivery-report-without-an-offset). A fixture of the membership tests computed the missing offsets.

**Cause.** In a failover, batch N+1 can succeed on the new leader while N awaits its retry. After the error code 0, librdkafka reports N too, and has no offset for it.

**Fix.** If one of the four preceding batches was last answered in another session, librdkafka gets the offset with `DUPLICATE_SEQUENCE_NUMBER`.
It then reports that batch alone, and retries N, which gets its own offset. A replay node does not know the sessions, so it always uses that code. The fixture is gone.

**Tests.** `test_librdkafka_reports_the_offset_of_a_batch_whose_successor_is_answered_first`, `four_batches_after_one_of_another_session_can_precede_its_response`.

**Cost.** A proxy can count those successes as errors: four for each partition after a new connection, and all on a connection that has repeated a batch.
Each append looks up its producer once more; not measured. No format changed.
