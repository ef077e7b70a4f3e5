# A node that has just resumed dates a refusal too early

**Found by** the independent test of [the fix for an append after its refusal](append-after-its-refusal.md).

**Symptom.** A node refused a retry with 413 within 0.3 s of the end of a pause of 4 s. After the limit was raised, another node stored the delayed first attempt.

**Cause, by reading.** A refusal needs a time that is not too early. While the latest reports are those that waited in the sockets, `get_catalog_time` falls back to the clock's lower bound.

**Fix.** None was attempted for this case. Not tried: dating a refusal with at least its entry's append time.

**Test.** The expected failure `resumed_node_backdates_refusal`.
