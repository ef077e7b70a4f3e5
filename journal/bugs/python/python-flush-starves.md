# A Python read waited without limit while another thread appended

**Found by** the independent test of the clients. A regression of flushing all handles of a log.

**Symptom.** One `get_offsets()` with `timeout_s=3` took 20 s, until the writer stopped.

**Cause.** librdkafka's flush waits for an empty queue.

**Fix.** Each record has a sequence number, and a flush waits only for those that were pending at its call.

**Test.** `test_read_does_not_wait_for_records_that_are_queued_after_its_call`.

**Cost.** A Python callback for each acknowledged record; not measured.
