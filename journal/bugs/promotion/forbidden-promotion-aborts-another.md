# An agent's forbidden promotion stopped an administrator's

**Found by** the independent test of the core. It was a regression of the [fence after a final error](late-promotion-after-refusal.md).

**Symptom.** The fork's owner got 403, and the administrator's running promotion got a final 409 with some of the partitions appended.

**Cause.** Every final error fenced the attempts of all principals, also the error that the caller may not write to the parent.

**Fix.** Such a caller fences only up to its own last start, which the catalog records. One that never started an attempt fences nothing.

**Test.** `forbidden_request_does_not_stop_the_promotion_of_another_principal`.

**Cost.** None. Below protocol 5 the earlier fence applies.
