# A response with one partition from a segment was not counted as unsent

**Found by** a model-written tester, who checked [the bound on unsent responses](unread-responses-memory.md).

**Symptom.** 80 consumers at 100 KB/s each fetched 15 partitions of recent records and one old batch of 60 KB. A node of 256 MiB reached 587 MiB, and release 0.4 reached 860 MiB. Without the old batch the peak was 205 MiB.

**Cause.** A fetch reserves only the bytes that it reads from segments. A response with any reservation was left out of the count of unsent bytes, so later responses did not shrink.

**Fix.** Each production response of over 128 KiB counts with the bytes that its reservation does not cover.

**Test.** `test_response_with_a_batch_from_a_segment_counts_as_unsent`. Its script measured 574 MiB without the fix, and 209 MiB with it.

**Cost.** Such responses now also shrink those of other consumers while they are unsent, as in the first fix.
