# The manual's restart loop never ends a `move-store` (open)

**Found by** a model-written tester: `restart_loop_stalls_store_move`.

**Symptom.** `cluster status --check` fails from `move-store` until the last node has restarted. The manual's rolling restart waits for that check, so it stalls before the first node, and nothing is uploaded or evicted.

**Cause.** Every obstacle of the store makes the status `degraded` (`crates/operations/src/admin/object_store.rs`).

**Fix to try.** List a pending move as a problem of a `healthy` cluster until the upload lag is one. Or add a check of the replicas alone, and use it in the loop. Neither was built.
