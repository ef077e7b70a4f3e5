# A follower with a hung disk stalled cold replays

**Found by** the independent test of replay nodes: 90 of 3,000 records in 90 s, with two healthy replicas.

**Cause.** A miss tried the replicas in turn, and remembered no failure. The follower still sent keepalives, so each index and each part waited 30 s for it.

**Fix.** The next origin is asked too after 1 s, or after four times the average latency if that is longer, and the first answer counts. An origin that was
overtaken is asked last for 15 s. The store is one of the origins. A fixed delay would multiply all reads while storage nodes pace them.

**Test.** `a_follower_with_a_hung_disk_stalls_no_replay`. **Cost:** a slow read can be served up to three times. Not measured.
