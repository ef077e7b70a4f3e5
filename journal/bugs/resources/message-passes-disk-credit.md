# One message of many entries took a follower's reserve

**Found by** the simulator: `follower_that_an_outage_of_the_store_has_filled_evicts_after_it` failed at seed 0, after other changes had shifted its timing.

**Symptom.** A follower filled its volume to the last byte during an outage of the store. It then had no space for the checkpoint that records the uploads, and never caught up.

**Cause.** The [disk account](../../decisions/disk-account.md) admitted a whole message if any credit remained. A measurement left 5,854 bytes of credit, and the leader's next message had the six entries that the follower had dropped: 128 KB, against a reserve of 95 KB.

**Fix.** The follower charges each entry, and cuts the message after the one that exhausts the credit. Raft treats that like a shorter append. One entry can still pass the credit.

**Rejected,** by reasoning: dropping a message that does not fit. The credit would then never reach 0, so the follower would neither report it nor advance.

**Test.** That scenario, which failed without the fix.

**Cost.** One subtraction for each entry. Not measured.
