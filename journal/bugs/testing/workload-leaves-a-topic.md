# The workload left a topic behind

**Found by** the simulator on release 0.4.0: seed 714192 ended with 814 bytes of catalog memory.

**Cause.** The bytes were the branch point of a topic that still existed. An episode had repeated a creation that had already succeeded, and one repetition timed out at a node whose link to the
controller was cut. The episode then dropped the topic, and the topic existed again at the end. That is probably this repetition, once the link had healed; the history does not show which attempt ran.
The [guarantees](../../../docs/reference/guarantees.md#late-requests) allow it: a request without an answer can still run, and no other creation had followed it. But episodes did not
register their unanswered creations, so the final cleanup missed the name.

**Fix.** The connection registers each creation with an unknown outcome, instead of three of its callers.

**Test.** The seed, on release 0.4.0 with this change. There is no directed test.

**Cost.** None for the server.
