# Resumed promotion stays split after append (open)

**Found by** a model-written tester of the fixes: `resumed_promotion_stays_split_after_append`. Release 0.4 fails there too.

**Symptom.** A promotion's node dies after a part of a transaction has entered, and both the parent and the fork are written before the repetition. It stays `partial`, and the parent keeps that part.

**Cause,** by reading. The completion of transactions is refused once the fork has later records.

**Fix to try.** Finish the transactions up to the first attempt's limits. It was not built.
