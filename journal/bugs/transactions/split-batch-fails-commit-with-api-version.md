# Split batch fails commit with `api_version` (open)

**Found by** a model-written tester of the fixes: `split_batch_fails_commit_with_api_version`. A fix after release 0.4 caused it.

**Symptom.** kafka-python with an `api_version` below 2.4 splits an oversized batch in a transaction. The commit fails. Nothing is lost.

**Cause,** by reading. It sends no software name, so the refusal counts as final.

**Fix to try.** Recognize its default client ID too. It was not built.
