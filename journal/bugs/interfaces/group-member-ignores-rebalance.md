# `consume --group` never saw a rebalance on a slow link

**Found by** the independent test of the interfaces.

**Symptom.** With a round trip of 300 ms, the member was evicted without noticing, and every partition had two owners for good.

**Cause.** The command asked for a commit every 250 ms, and each request cancelled the heartbeat in flight.

**Fix.** The command uses the member's own periodic commits, whose errors end a generation. After an explicit commit, a heartbeat
that is due runs to its end.

**Tests.** `client::frequent_commits_do_not_cancel_every_heartbeat`.

**Cost.** An explicit commit can wait for one heartbeat.
