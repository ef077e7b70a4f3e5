# A promotion with millions of keys never made progress

**Found by** the independent test of forks.

**Symptom.** With 2,800,000 distinct keys, each request took over 10 CPU seconds, answered 503, and kept nothing.

**Cause.** The coordinator regrouped every key by two partitioners in each request. The leaders' reads of the fork's records started again too.

**Fix.** The coordinator does no work for a key: it forwards the leaders' sorted hashes, and above 256 KiB only to partitions that have records to examine.
A check that has run for 500 ms keeps each partition's size and hashes for two minutes, in an eighth of `memory_limit_mb`, so a repetition reads the others.

Two unreserved allocations went with it. A record is measured before it is copied, and its headers are no longer collected: a batch of 49 kB took 800 MB.
The coordinator reserves memory for its partitions' tasks.

**Tests.** `check_that_takes_several_requests_finishes_and_misses_no_conflict`, `pytest::test_promotion_of_a_record_with_millions_of_headers`.

**Cost.** That cache. The hashes, 8 bytes a key in the request and again in each searching leader, are outside the memory budgets. Protocol 5.
