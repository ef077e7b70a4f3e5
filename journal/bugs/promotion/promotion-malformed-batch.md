# A promotion committed a batch that forklog could not decode

**Found by** the independent stress test. A fork had records with the timestamps -1 and `i64::MAX` in separate batches. After its promotion,
HTTP reads, searches and lookups by time of the parent failed for good.

**Cause.** A promotion packs the records of several batches into one. The builder computed each timestamp delta with wrapping, the decoder
added it with an overflow check, and nothing validated the new batch. forklog's own producer could build such a batch too, which the node refused whole.

**Fix.** A promotion and the producer start a new batch when the delta does not fit, and a promotion validates each batch before it proposes it.
The decoder wraps, as Java's does, so the batches that are already stored have their original timestamps. Produce still refuses such a delta.

**Tests.** `producer_and_promotion_split_timestamps_whose_delta_overflows`, `wrapped_timestamp_delta_is_refused_but_readable_once_stored`.

**Cost.** A promotion decompresses its batches once more; not measured.
