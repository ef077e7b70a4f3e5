# Linked fork lacks keys after policy change (open)

**Found by** a model-written tester of the fixes: `linked_fork_lacks_keys_after_policy_change`. Release 0.4 fails there too.

**Symptom.** A link's source was compacted, and has `cleanup.policy=delete` now. A fork of the copy among the removed records lacks keys, instead of being refused.

**Cause,** by reading. A hole counts only under the present policy `compact`.

**Fix to try.** Count each hole that is no known abort, or use a forklog source's horizon. It was not built.
