# The manual promised more records than a diff has

**Found by** the independent test of access and the object store. Release 0.2 has it too.

**Symptom.** A diff had 2 of 10 records of 200 kB, although the manual promised the first `record_limit`.

**Cause.** Each side is one page of half of `max_bytes`, which bounds the request's memory. The manual omitted that limit.

**Fix.** Only the manual changed. The response already shows the omission: `record_count` counts all records, and the OpenAPI document says to read the partition for the rest.

**Test.** None.

**Cost.** None.
