# Dropping a wide fork of a fork visited all its rows

**Found by** a review of the controller's work for each partition.

**Symptom.** Not run. One tick expires up to 2,000 forks in one apply, and each could have 100,000 rows.

**Cause.** To refund its ancestors' tails, a drop decoded each row of the fork and inserted each owner into a set.

**Fix.** It reads only the two columns of owners, in constant time if all rows have one owner, and otherwise inserts once for each run.

**Test.** `visits_a_constant_column_once_and_otherwise_each_run` covers the new method. No test fails without the fix, since only the
time differs, and that was not measured.

**Cost.** None.
