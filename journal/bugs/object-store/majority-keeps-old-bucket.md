# A majority with the old URL continued in the old bucket

**Found by** the developer of the [fix for stale buckets](stale-bucket-after-move.md), as its remaining case.

**Symptom.** After the documented move, one node of three started with the new URL. The other two uploaded to the old bucket, and evicted
records that the new one lacked.

**Cause.** The majority decided which copy of the prefix was the store, although a running node showed that there were two.

**Fix.** Before a node confirms its store, and every 5 s while it misses the committed claim, it reads `owner`, has every member read it, and
reads it again. A peer that finds another claim of this cluster between two equal reads uses another copy. The node then uploads, evicts and
deletes nothing until that peer finds the same claim or is down. The status names the peer.

A peer whose store fails, or has no `owner` of this cluster, suspends nothing. So an outage or a lost mount on one node stops no uploads, unless
a valid `owner` lies below that mount. Comparing URLs was rejected, not measured: a move can change only the endpoint or the mount.

The new requests changed the simulator's schedule, and `a_leader_that_cannot_delete_objects_hands_over_unless_no_node_can` failed on an older race.
Three nodes wrote claims at once, generation 2 overwrote 3, and the writer of 3 noticed 12 s later, when the store was read-only. It could not
confirm again, and handed its leadership over. A node now reads `owner` in each pass for 2 s after a change.

**Still open.** While every node with the new URL is down or cannot read its bucket, the others continue in the old one. Their disks, settings, bucket and messages
equal those of an ordinary restart with that fault, so only unanimity would stop them, and one dead node would then stop all uploads.
They stop once a moved node runs, and the status asks for another copy. `majority_keeps_old_bucket` now shows this case.

**Test.** `a_majority_with_the_old_url_changes_no_object_while_a_moved_node_runs` and
`uploads_resume_once_the_node_with_a_copy_of_the_prefix_is_corrected_or_stopped`; both fail without the fix. The original script waits for
three uploads to either bucket, and timed out after 60 s in 3 of 3 runs. Its control passed.

**Cost.** It needs protocol 5. A minority on another copy now suspends all uploads too, until it is corrected or stopped. A comparison takes one GET for each
storage node and one more, and a hung peer delays a node's first upload by 2 s. Each claim costs each node about two more GET requests. Not measured.
