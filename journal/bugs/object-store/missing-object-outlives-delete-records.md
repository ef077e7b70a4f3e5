# DeleteRecords did not clear the report of a lost object in folded history

**Found by** the independent test of the object store.

**Cause.** A manifest is deleted as a whole, and the sweep counted every object that a live manifest lists.

**Fix.** When a manifest's object is missing, the sweep fetches the pins of its logs, and counts it only if a topic retains one of its chunks or a fork pins one.
Without the controller it counts all.

**Test.** `a_lost_object_of_a_manifest_is_reported_until_no_log_can_read_it`. **Cost:** one controller request in a sweep that finds such an object.
