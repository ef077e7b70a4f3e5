# A position from before the wrap of the batch epochs passed in a later log

**Found by** reading the code. Epochs wrap after 2^30 log IDs, and each forced recovery skips 2^28.

**Cause.** Only a lower epoch counted as an earlier log's.

**Fix.** After the wrap, every log's epoch but the log's own and its ancestors' does. Refusing new logs instead would end a cluster at its fourth recovery.

**Test.** `position_of_an_earlier_log_is_recognized_across_the_wrap`. Three stock clients were [run across a wrap](../restores/restore-reuses-log-ids.md#limits-of-the-epochs).

**What remains.** Two logs of one name whose IDs differ by an exact multiple of 2^30 have one epoch.
