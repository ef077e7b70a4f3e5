# A follower counted segments that it had not written yet as damaged

**Found by** the independent test of the object store.

**Symptom.** With a store, steady appends and no fault, most status replies said "check its disk". Nothing was repaired.

**Cause.** The leader plans an upload from its own durable segments, and asks a follower to do it. A follower that had
not written the segment yet reported it for repair, which counts a segment above the durable index as damaged.

**Fix.** A failed export is reported for repair only if the replica has written the segment. The leader asks the next
replica, as before.

**Rejected.** Not counting such segments in the repair task: the unreadable segments of a snapshot that is being
installed are also above the durable index, and must count.

**Test.** `a_follower_reports_no_damage_for_a_segment_that_it_has_not_written_yet`.

**Cost.** No format or protocol change. One query of the shard for each failed export.
