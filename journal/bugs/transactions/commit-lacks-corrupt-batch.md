# A commit succeeded without a batch that was damaged in transit

**Found by** a model-written tester, also in release 0.4.0: `corrupt_batch_is_missing_from_commit.py`.

**Symptom.** A proxy changed one byte of a batch. aiokafka committed the debit without the credit.

**Cause.** `CORRUPT_MESSAGE` is retriable, so [no refusal was recorded](commit-lacks-refused-batch.md). aiokafka and kafka-python never repeat it.

**Fix.** From protocol 7, a transactional request of any client but Java and librdkafka gets `NOT_ENOUGH_REPLICAS` instead, which those two repeat.
Recording the refusal would miss damage in the batch's header.

**Test.** `test_batch_that_is_damaged_in_transit_is_repeated`.

**Cost.** A client that always builds a corrupt batch repeats it until its timeout. Not measured.
