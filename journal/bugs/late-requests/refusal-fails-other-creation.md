# One client's refused creation makes another's valid creation fail

**Found by** the independent test of [the fix for a creation after its refusal](creation-after-its-refusal.md), which caused it.

**Symptom.** One admin client was refused a fork whose parent was missing. After the parent's creation, another client's request on an older, idle connection got `NOT_CONTROLLER`, which librdkafka does not retry.

**Cause.** `check_creation_not_refused` compares only the principal and the name, so that request looks like a delayed attempt of the refused one.

**Fix.** None yet. A digest of the request and the client ID would separate some cases, but not equal requests.

**Test.** The expected failure `refusal_fails_other_creation`.
