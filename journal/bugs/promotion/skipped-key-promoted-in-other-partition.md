# `skip_conflicts` promoted a key that it reported as skipped

**Found by** a model-written tester, also in release 0.4: `skipped_key_promoted_in_other_partition`.

**Symptom.** A fork had one key in two partitions, and the parent had an unseen record of it in one. The status was `promoted`, `conflicts` listed the key, and the fork's other record entered the parent.

**Cause.** A partition's search omits the keys that the fork wrote there, since its check covers them. With `skip_conflicts`, that check refuses nothing, and skips only its own partition's records.

**Fix.** Before each search, the coordinator removes a partition's skipped keys from its omitted ones, if another partition has them too. The search then refuses the promotion, as for any conflict in another partition.
A key that all its partitions skip refuses nothing.

**Rejected,** by reasoning: searching for all shared keys with `skip_conflicts`. That refuses a continuous fork that has resolved a conflict by writing the key again.

**Tests.** `test_skip_conflicts_promotes_no_skipped_key_in_another_partition` and `test_skip_conflicts_accepts_shared_keys_that_are_resolved_or_skipped_everywhere`. A conflict that arrives during the appends has no test.

**Cost.** No format changes. With a conflict, each search sorts the fork's key hashes once more. If a report lacks a conflict (above 1,000) or can have truncated a key (above 252 bytes), all shared keys of its partition are searched,
which can refuse a resolved conflict. Not measured.

**Open: a regression of this fix.** That search also refuses a key that all its partitions would skip. A model-written tester's `skip_conflicts_refuses_shared_key` is an expected failure.
The fix to try lets the leaders return the hashes of their conflicts. The present fix stays: of 150 generated cases, it refused 26 needlessly and promoted no skipped key, whereas 32 promoted one without it.
