# `claim-objects` could not replace a corrupt `owner` object

**Found by** the independent test of earlier leads. One flipped bit stopped all uploads, evictions and deletions, and the command failed.

**Cause.** The claim handled a missing object, but took a corrupt one for an error.

**Fix.** An `owner` that is corrupt in two reads counts as missing, so the claim writes it again unless another node finds a valid one. Every claim is read back.

**Test.** `a_claim_replaces_a_deleted_or_corrupt_owner_object`. **Cost:** none.
