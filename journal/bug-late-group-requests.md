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

**What remains.** From a stock client, or through a replay node: a delayed deletion can erase a later commit unless its retry has arrived, a delayed commit without membership can undo the
commit of a member that has since left, and a delayed removal by instance ID can remove a later member. A request that follows its own refusal within 2 s passes, so that a busier connection cannot starve it. A late first JoinGroup below version 4 without an
instance ID names no member, and adds one that expires.

**Tests.** `groups/tests/coordinator/late_requests.rs`.

**Cost.** After an election, a connection's first such request is refused once if the connection was idle since before it. librdkafka's admin client reports that error. So is an
idle admin client's reset after a commit without membership to one of its partitions, which before took the same set of partitions. A leave
under the consumer protocol is among them, and a client that does not repeat it keeps its partitions until its session ends. The history takes up to about 13 MB (computed, not measured).
