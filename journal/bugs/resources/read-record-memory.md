# One read of a small batch took gigabytes

**Found by** the independent stress test; the search and the diff by a review of the cause.

**Symptom.** One MCP read of a 49 KB batch, whose record had 25 million empty headers, took 2,168 MB under a limit of 512. 32 parallel
reads of 60 MB values took 898 MB.

**Cause.** A scan copied a record before it looked at its size, and returned a record above `max_bytes` without a reservation. A
search did so for 32 partitions at once, and a diff for 16.

**Fix.** The scan measures the borrowed record, and refuses one with over 100,000 headers. For fork work it returns only the offset and
size of a record above both `max_bytes` and 64 KiB. The requester reserves three times that size and reads the record, which holds
the reservation until its response is written. A batch of over 4 MiB after decompression also waits for memory.

**Rejected.** Growing the response's own reservation can deadlock, and one slow reader would hold up all fork responses.

**Tests.** `test_record_with_too_many_headers_is_refused_and_can_be_skipped`, `test_parallel_reads_searches_and_diffs_of_large_records`.

**Cost.** Such a record is decoded twice, or four times in a large batch, and its read can get 429; the time was not measured. The
placeholder needs protocol 5.

**Still open.** Production's large records reserve nothing. JSON takes six bytes for a control character. On the Kafka port, the
reservation ends when the response is encoded.
