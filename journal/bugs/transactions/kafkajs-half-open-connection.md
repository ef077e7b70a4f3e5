# A connection that ends only for kafkajs hides its retry (open)

**Found by** a model-written tester: `kafkajs_half_open_connection`. It is a gap in [the check of retries](kafkajs-retry-loses-records.md), and no regression.

**Symptom.** A connection to a leader with an earlier batch of the transaction was reset only on the client's side, as by a NAT. Of 14 commits of two records without keys,
5 succeeded, each with one record missing and one twice. If the node saw the close, all 14 were refused.

**Cause.** The retry avoids that leader, which so sees neither a failure nor a new connection (`cluster/src/producer_history.rs`).

No fix was attempted. The script is an expected failure.
