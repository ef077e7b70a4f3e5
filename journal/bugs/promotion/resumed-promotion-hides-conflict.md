# The retry of a promotion hid a conflict

**Found by** the independent test of the core.

**Symptom.** While partition 0 was being promoted, the parent acknowledged one of the fork's keys in partition 1. The coordinating node was paused,
the leader committed, and the retry answered `promoted`. Without the pause, the status was `promoted_with_conflict`.

**Cause.** Only the attempt that appended searched again. A retry had no pending record, so it had no keys. A last search that timed out also left the status `promoted`.

**Fix.** The catalog's record of a start says that a search is pending, and how many promotions each partition had. A request that finds later promotions reads
their keys and searches for them, before its ordinary search. `FinishPromotionSearch` clears the flag. A last search that fails with a retriable error gives `incomplete`.

**Discarded.** The first version repeated the search only for the same request ID, and needed no new command. But a request that repeats an `incomplete` one can have another ID, or none.
It also merged both searches, which would have exempted a promoted partition from the search for a key that is pending in another.

**Tests.** `next_request_reports_the_conflict_that_an_interrupted_promotion_did_not_search_for`. `record_that_follows_a_finished_promotion_is_no_conflict_for_a_later_request` guards against false conflicts.

**Cost.** One more commit of the controller for a promotion that searches other partitions; not measured. The repeated search cannot tell when a record arrived,
so the request after an interrupted one also reports a record that followed the appends, or that retention has removed. It does so once.
