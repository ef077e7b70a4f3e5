# A promotion stayed partial at a limit

**Found by** the independent test of forks, and by reading the code for the quota.

**Symptom.** After 1,024 promotions of one partition, the dry run was `ready`, and the promotion appended only the other partition. A promotion
that was interrupted after it had filled its destination's quota could not be resumed.

**Cause.** Only apply checked the limits on promotions and on a continuous parent's alternations. The quota check could not tell a resumption from a new promotion.

**Fix.** The check of each partition calls apply's two checks. The quota does not stop a promotion that the catalog's record of its start shows to be partial.

**Tests.** `dry_run_and_promotion_refuse_all_partitions_at_the_limit_on_promotions`, `partial_promotion_finishes_although_its_destination_has_no_quota_left`.
The limit on alternations has no test here.

**Cost.** One more call on the replication thread for each partition; not measured. A resumption can pass the quota by the size limit of a promotion.
