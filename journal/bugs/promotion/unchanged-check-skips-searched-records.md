# The check `unchanged` passed after a dry run with `keys`

**Found by** the independent test of the core.

**Symptom.** A topic gained a partition and received records. After a dry run with `keys`, a promotion with `unchanged` was not refused.

**Cause.** A node remembers how far each search has found no conflict, and the key of that memory lacked the check.

**Fix.** The key includes the check. The other remembered scans are written and read only for `keys`.

**Test.** `unchanged_refuses_the_records_that_a_search_for_keys_has_passed`. **Cost:** none.
