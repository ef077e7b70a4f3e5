# Forks' pins can fill the disk, and production is refused

**Found by** the audit of 0.4.0, and shown by a model-written tester: `pins_block_production`.

**Symptom.** On nodes of 400 MiB, one idle fork pins 100 MiB. A second topic then raises production's need to 300 MiB, and every append gets 503 until the fork is dropped. Neither the error nor the status named it.

**Cause.** The pin budget was checked only at a fork's creation.

**Fix.** The controller refuses a new topic, a higher retention or further partitions if the full retention of all topics would fit on a node only without what forks pin or can pin, and names the largest forks.
`retention.bytes` counts in full. A higher `retention.ms` scales what the topic retains. Limits that exceed the disk even without forks are accepted as before, since they say nothing about the need.

While a disk is short of space, the status and the refusal of an append name the node, what forks hold there, and the five largest forks. Each node fetches those names before its disk is full, so the refusal needs no controller.
An agent's refusal has no names, and a status only those that its principal can see.

**What remains.** Ingest can rise after a fork was admitted, and a node can receive a lost node's replicas. The disk then cannot hold both production's retention and the fork's prefix. A server can only refuse appends, delete
records within their retention, or take from a fork what it has shown and acknowledged. It refuses. No admission prevents this, except one that refuses every fork of a topic without `retention.bytes`, since no rate is bounded.
`severed_fork_leaves_space_for_ingest_that_rises_later` stays an expected failure.

**Tests.** `retention_that_fits_only_without_a_fork_is_refused`, `status_and_refusal_name_the_fork_that_fills_the_disk`.

**Cost.** While forks hold space on a disk that is short of it, a node measures all forks every 15 s. Not measured.

## A follower without its reserve

**Symptom.** A follower whose reserve other programs have taken stays full after an outage of the object store. It is open.

**Cause.** It frees an uploaded chunk only after a checkpoint has recorded the upload, and has no space for that checkpoint.

**Failed attempt.** The follower freed its oldest chunks that the leader's committed checkpoint had in objects, until the installation fitted. Its own state names no object for them before that installation,
which never comes if other programs take the freed space too. A forced recovery from that replica then lacked records that it had stored, and stayed unready:
`full_follower_frees_deleted_chunks_and_keeps_folded_ones` failed. That is worse than a lagging follower, so the change was reverted. A preallocated reserve was [rejected before](../../decisions/disk-account.md).

**Test.** `follower_whose_reserve_other_programs_have_taken_evicts_after_an_outage`, an expected failure.
