# Late commits, deletions and joins undid later changes

**Found by** the independent tests of stock clients, of request histories and of suspected defects.

**Symptom.** A delayed commit undid a later commit or a reset, also through a node that had since become the coordinator. A delayed deletion erased a later
commit. A delayed join fenced the running member, or brought back one that had left.

**Cause.** The history was keyed by a request's kind and its whole set of partitions, and had no joins. It refused only after two elections, which assumes that the node was
the coordinator at the last response. It also forgot evicted entries silently, and was checked before a wait of up to 2 s for the controller.

**Fix.** `groups/src/request_history.rs` keys it by partition, topic, member and instance. It is checked under the shard's lock, together with the change. A request from
before the term or before an eviction is refused. A member's commit records only its topics, since generations order it with other members, and so costs no entry for each
partition. A classic join and its member's commits have separate keys, since franz-go sends them on different connections.

**A failed attempt.** At first any later commit, also a member's, made a reset or a deletion late, and a later join made a removal by instance ID late. The independent test of this fix
showed that kafka-python's admin client then failed in plain use: it reads the offsets, the consumer commits and stops, and its reset is refused. It repeats no error. The coordinator sees
the same bytes at the same times if that reset was sent before the commit and delayed, so no rule separates the two. These checks now apply only to `forklog-client`, which retries. The same test found that evicted partitions refused
31 of 96 wide commits of groups with one writer. An eviction now counts only if another connection has changed the group.

**Second fix.** A request whose sender still waits overlaps the commit that it follows, so either order is right. Only one whose sender has given up is wrong, and a client
that gives up usually closes its connection. So the node looks for the end of the stream behind such a request (`broker/src/abandoned_requests.rs`), and then applies the strict rules: a refusal
harms nobody. They now cover a removal by instance ID, a first JoinGroup below version 4, and a request that follows its own refusal. A replay node passes on both facts, that the connection is
closed and that the client is `forklog-client`, among the connection's log entries, which needs no new message.

**What remains, and why.** A stock client's request is delayed, its sender gives up, and no close arrives within 20 ms of it. librdkafka's admin client keeps its connection after a timeout.
In both of these histories, an admin client reads the offsets at 0 s, a consumer commits at 3 s, and DeleteGroups arrives at 4 s:

1. It was sent at 4 s. This is plain use, and it must succeed.
2. It was sent at 0.1 s and delayed, and its sender gave up at 2 s. It must not run.

The node receives the same bytes at the same times. The request has no send time, deadline or expected offset, and the protocol lets a server ask the client nothing. So it must treat both
alike. A refusal would be right for both only if the sender of the first repeated the request, and kafka-python 3.0 (`admin/_groups.py`) sends each of these requests once, whatever the
error. The same holds for OffsetDelete, a commit without membership, and a removal by instance ID. A request that follows its own refusal within 2 s on an open connection passes for a similar reason: its
history is that of a prompt retry beside a busy writer, which a second refusal would starve.

**Tests.** `groups/tests/coordinator/late_requests.rs`, and `pytest::test_deletion_undoes_a_later_commit_only_if_its_sender_still_waits`.

**Cost.** After an election, a connection's first such request is refused once if the connection was idle since before it. librdkafka's admin client reports that error. So is an
idle admin client's reset after a commit without membership to one of its partitions, which before took the same set of partitions. A leave
under the consumer protocol is among them, and a client that does not repeat it keeps its partitions until its session ends. The history takes up to about 13 MB (computed, not measured).
The requests that wait for a close take 20 ms longer on a connection that was idle for 500 ms.
