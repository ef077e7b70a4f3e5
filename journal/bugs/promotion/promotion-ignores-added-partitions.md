# The check `unchanged` missed conflicts after the parent gained partitions

**Found by** the independent test of forks.

**Symptom.** A fork wrote a key, its parent grew from 2 to 4 partitions and wrote that key to partition 2, and the status was `promoted`.

**Cause.** `unchanged` examined only the partitions with records to promote. Under a new count, their keys can map to any partition, also an old one.

**Fix.** If the parent has more partitions than the fork, a record after the fork point in any other partition refuses the promotion. The fork's earlier promotions do not count.

**Test.** `scenarios::unchanged_covers_all_partitions_once_the_parent_has_gained_some`.

**Cost.** On a busy topic that has grown, an older fork passes only the check `keys` or `none`.
