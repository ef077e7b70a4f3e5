# One hung write stopped the shards that its node led

**Found by** a model-written tester: `hung_segment_write_stops_leader` and `hung_wal_write_blocks_replication`.

## A segment or a checkpoint

**Symptom.** One write of a segment never returned. Its shard filled the write cache, and the node then refused appends to all its shards, kept leading them, and reported no problem.

**Cause.** Only an error that was returned impaired a replica, and only the WAL had a stall timer.

**Fix.** A checkpointer's write, read or verification impairs its replica once none of its operations has completed for 5 s. The replica then hands over, gets no entries,
and its bytes are excused from the other shards' admission, as after an error. Nodes report such shards, and the status names them.

**Rejected.** A timeout for the whole job: on a busy disk, a large flush takes that long on every replica. A timeout for each write: the open, the sync and the rename can hang too.

**Test.** `replica_with_one_hung_write_hands_over_and_the_status_names_it`.

**Cost.** A timer is reset at each disk operation of a flush. Not measured.

## The WAL, on FUSE

**Symptom.** The peers elected new leaders, but the node neither answered nor closed its Kafka connections, so librdkafka waited for over 75 s.

**Cause.** The kernel runs an io_uring request for a FUSE file inside the submitting call, which was on the replication thread.

**Fix.** Writes and reads have `IOSQE_ASYNC`, unless the file is on ext4 or XFS. The tester saw no blocked submission on ext4 in 28 hangs. XFS and older kernels were not run.

**Test.** `requests_for_an_unknown_file_system_run_on_a_kernel_worker` checks only the flag. The hang needs `/dev/fuse`, and was shown by the script.

**Cost.** One `fstatfs` for each opened file. Other file systems wake a kernel worker for each request. Not measured.
