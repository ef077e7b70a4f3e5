# A fork expired while Python iterated over its records

**Found by** the independent test of the clients (the replay), and by reading the code (the search). A fork with a lease of 5 s expired, with its acknowledged record, while
`replay_records` yielded a record every 10 ms.

**Cause.** librdkafka sends no fetch while its prefetch queue is full, and the replay sent its own request only while idle. So nothing renewed the lease, and nothing noticed a drop.
`search_records` likewise sent nothing until its page had ended.

**Fix.** Both pass through `renew_during_iteration`, which sends an empty read before a record if the last one is a second old. A caller that spends a whole lease on one record must still renew it.

**Tests.** `pytest::test_slow_replay_from_a_full_prefetch_queue_renews_the_lease`, `pytest::test_slow_iteration_over_a_page_of_a_search_renews_the_lease`, `pytest::test_replay_of_buffered_records_notices_a_drop`.

**Cost.** One HTTP request a second for each iteration. While that request fails, buffered records wait for up to the client's timeout.
