# The status was healthy while production could not read

**Found by** a model-written tester, with `status_hides_unreadable_records.py`.

**Symptom.** With a corrupt object, consumers read 0 of 5,000 records, and the status was `healthy`. While the store was down it was `degraded`, and named only uploads, evictions and deletions.

**Cause.** A failed read was only logged. A sweep compares names and lengths.

**Fix.** A node keeps production's reads of uploaded records that the store and all replicas have failed, by log and offset. One is reported from 2 s after its first failure, until it succeeds or has had
no failure for 30 s. The status is then `unavailable`, and gives an administrator the partition, the offset and the store's error.

**Test.** `test_status_names_the_cause_until_the_read_succeeds`.

**Cost.** A tagged field, which needs protocol version 7, and one lock for each read of the store. A corrupt object that nobody reads is still unknown.
