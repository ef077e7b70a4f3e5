# A partition that waited for the store was answered as empty

**Found by** the simulator, with seed 12 and an object store, after an unrelated change had shifted its timing. A fetch at offset 0 of a fork with 189 records returned no record and no error.

**Cause.** Another partition's `OFFSET_OUT_OF_RANGE` ended the fetch while the first one's [read was delayed](../object-store/hung-store-stalls-local-reads.md). Only a fetch without errors waited for such a read, or failed it.

**Fix.** In a response without records, a partition with a delayed read gets a retriable error. A fetch with `min_bytes` of 0 had the same fault, and now waits for such a read.

**Tests.** `scenarios::delayed_partition_is_not_empty_beside_a_failed_one`, `scenarios::delayed_partition_is_not_empty_with_zero_min_bytes`.

**Cost.** The client refreshes its metadata for that partition.

## Beside a metadata refresh

**Found by** the simulator, with seed 4 and an object store, again after a shift of its timing. A fetch at offset 0 of a fork with 40 records returned no record and no error.

**Cause.** The error that makes a client refresh its metadata replaced the only records of the response, after the check for delayed reads.

**Fix.** The partitions whose read is then outstanding get that error too. **Test:** `scenarios::delayed_partition_is_not_empty_beside_a_metadata_refresh`.
