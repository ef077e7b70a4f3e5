# A fork expired while Python iterated over its records

**Found by** the independent test of the clients (the replay), and by reading the code (the search). A fork with a lease of 5 s expired, with its acknowledged record, while
`replay_records` yielded a record every 10 ms.

**Cause.** librdkafka sends no fetch while its prefetch queue is full, and the replay sent its own request only while idle. So nothing renewed the lease, and nothing noticed a drop.
`search_records` likewise sent nothing until its page had ended.

**Fix.** Both pass through `renew_during_iteration`, which starts an empty read on another thread if the last one has ended and is a second old. A caller that spends a whole lease on one record must still renew it.

**Failed attempt.** The first fix sent the read on the iterating thread. The review of the fixes found that a failed HTTP node then blocked a replay for the client's timeout after each second.

**Tests.** `pytest::test_slow_replay_from_a_full_prefetch_queue_renews_the_lease`, `pytest::test_slow_iteration_over_a_page_of_a_search_renews_the_lease`, `pytest::test_replay_of_buffered_records_notices_a_drop`,
`pytest::test_replay_does_not_wait_for_a_renewal`.

**Cost.** One HTTP request a second for each iteration. A drop is reported with the record after the one that started the request.
