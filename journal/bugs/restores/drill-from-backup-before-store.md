# A backup from before the store was turned on bound itself as the owner

**Found by** the independent test of earlier leads. A drill on such files bound itself, wrote the first claim after a restart of the
original's first node, and deleted its objects: 0 of 6,000 records were readable.

**Cause.** Every binding had the initial claim, which `owner` kept until the first renewal, 10 minutes later.

**Fix.** A cluster claims the prefix before its first upload, and binds itself only to a prefix that nobody has claimed. Otherwise it counts as
restored, and `claim-objects` binds it.

**Test.** `a_backup_from_before_the_store_changes_no_object_until_it_claims_the_prefix`.

**Cost.** The first upload waits for one more commit and write.
