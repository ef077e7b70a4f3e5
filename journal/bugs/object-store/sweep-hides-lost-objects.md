# The status was healthy although the store lacked records

**Found by** a model-written tester (`store_copy_reported_complete.py`, `failing_sweep_hides_lost_object.py`).

**Symptom.** After `move-store` with a truncated object in the copy, and while listings were refused, the status was `healthy` with no missing object.

**Cause.** A sweep compared only names. The count was 0 until a sweep had ended, and the error of a sweep was shown only beside a lag.

**Fix.** A listing has the lengths, and an object that ends before one of its chunks counts as missing. Two failed sweeps in a row are a problem. In a cluster whose store has been moved, so is a
shard that its leader has not swept yet. The status asks a node for its problems before its count, so a sweep that ends between the two is not hidden.

**Tests.** `a_truncated_object_counts_as_missing`, `failing_sweeps_are_a_problem`, `a_copy_that_no_sweep_has_checked_is_a_problem`.
The second script now ends in its setup, which waits for a healthy cluster while listings are refused; `failing_sweeps_are_a_problem` replaces it.

**Cost.** A sweep visits all resident chunks, and with `file://` reads each file's length. After a move, the status is `degraded` during each new leader's first sweep. Not measured.
