# A closed consumer resets a later consumer's seek

**Found by** the independent test of the clients. Release 0.2 does not have it, since it keeps no open positions.

**Symptom.** An agent read a fork with aiokafka, closed the consumer, dropped the fork, and created the name again within 500 ms. A new consumer that sought the old end got `OFFSET_OUT_OF_RANGE` and skipped its records, in 8 of 10 attempts.

**Cause.** A connection's positions end when its client closes it, but the node did not read the socket during the last long poll.

**Fix.** While it serves a fetch of a connection with open positions, the node watches for the end of the stream, and then cancels the fetch.
Withdrawing the positions and letting the fetch finish was rejected, unmeasured: its response would register or announce them again.

**Cost.** Such a reader that closes only its own direction gets no response to a fetch that has to wait. The time is not measured.

**Remains.** A connection that closes after 300 s without a fetch keeps its positions, because libraries close idle connections and continue. That is a case of the known issue `idle_consumer_resets_other_seek`.

**Test.** `test_reader_that_closes_during_a_long_poll_leaves_no_position` in `tests/consistency/test_reused_names.py`.

**Current tests.** `6e41910c` replaced the nodes' records of positions with [retired names](../../decisions/retired-names.md), and removed their tests.
The present rules have `test_seek_is_served_under_name_reuse_wherever_the_last_read_ended` and `test_first_commit_of_a_member_is_refused_only_if_the_new_log_repeats_offsets`.
