# Search cursor refused during upgrade (open)

**Found by** a model-written tester of the fixes: `search_cursor_refused_during_upgrade`. A fix after release 0.4 caused it.

**Symptom.** During an upgrade from release 0.4, a search meets an open transaction, and its next page goes to an old node. That page gets a final 400.

**Cause,** by reading. The cursor has a suffix that release 0.4 cannot parse.

**Fix to try.** Give a retriable error below protocol version 7. It was not built.
