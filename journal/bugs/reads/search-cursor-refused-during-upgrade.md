# Release 0.4 refused a search's cursor during an upgrade

**Found by** a model-written tester of the fixes: `search_cursor_refused_during_upgrade`. A fix after release 0.4 caused it.

**Symptom.** During an upgrade from release 0.4, a search met an open transaction, and its next page went to an old node. That page got a final 400.

**Cause.** The cursor had the open transactions after a period, which is not Base64.

**Fix.** They follow the other fields inside the Base64 text, where the decoder of release 0.4 ignores them. An old node then continues the partition as that release
always has. A retriable error below protocol 7 would have stopped every long search of a topic that always has an open transaction.

**Test.** `release_0_4_reads_a_cursor_with_transactions`. The script passes, and was deleted.

**Cost.** None.
