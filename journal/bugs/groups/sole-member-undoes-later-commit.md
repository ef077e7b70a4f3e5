# A sole member's delayed commit undoes its later one (open)

**Found by** a model-written tester, with raw requests. It is a regression of [accepting a sole member's earlier generation](kafkajs-rereads-after-its-own-rejoin.md).

**Symptom.** A heartbeat and a commit of offset 5 in generation 1 were delayed. The member reconnected, joined generation 2, and committed 10. The stored offset was then 5, so the group repeats records.

**Cause.** The heartbeat's response makes the commit [count as recent](../late-requests/strict-rules-refuse-admin-clients.md#verdict), and its generation no longer fences it.

**Fix to try.** Clear `first_sole_generation` at a rejoin on another connection, or once a commit with the current generation is accepted. No fix was attempted, and the repository has no test.
