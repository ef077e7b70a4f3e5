# After a forced recovery, a restarted transactional producer got a used epoch

**Found by** a model-written tester: `recovery_repeats_transaction_epoch.py`.

**Symptom.** 3 of 10 restarted producers failed fatally with `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** The survivor lacked the last epoch, and issued it again. The intact partitions had its sequences.

**Fix.** From protocol 7, the coordinator stores the term in which each epoch started. A forced recovery raises the term by a fixed step, and the next epoch after such a rise takes a new producer ID.

**Test.** `first_epoch_after_a_forced_recovery_takes_a_new_producer_id`.

**Cost.** Up to 13 bytes for each transactional ID. Not measured.
