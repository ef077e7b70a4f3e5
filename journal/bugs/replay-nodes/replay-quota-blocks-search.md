# Under a replay quota, a search of several partitions got 429 on every retry

**Found by** the independent test of access and quotas.

**Symptom.** With `replay_mb_per_second=1` and 12 MB in the first of two partitions, each request waited 8 s and failed without a cursor.

**Cause.** A scan is charged after it has run. The next partition's scan was then refused, and its error discarded the page, so each retry scanned the first partition again.

**Fix.** A page that has advanced ends at that refusal, with its cursor.

**Test.** `search_keeps_its_progress_when_the_replay_quota_is_used_up`. **Cost:** none.
