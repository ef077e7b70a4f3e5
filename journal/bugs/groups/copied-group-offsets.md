# A branch's copied group replayed history, or needed the store

**Found by** the independent tests of the clients and of leads.

**Symptom.** A committed offset of -1 became the branch's first offset. While the store was down, a copied group got no offset in a branch by time.

**Cause.** The -1, which means "no offset", was clamped like any other. The query for a fork point searched the history again, although the fork's tail has the result.

**Fix.** Negative offsets are left out. The query takes the tail's point if there is one. A partition without a tail still needs its history, as any read of it does.

**Tests.** `copied_offset_of_minus_one_is_no_offset`, `fork_by_time_and_copied_group_with_a_known_fork_point_need_no_store`.

**Cost.** None.
