# Bugs found by reading

Two reviews, each by a model that had not written the code, read the replication and server crates against the
invariants. The simulator had passed about 1,200 seeds by then. Its workload is a well-behaved client, so it misses
faults that need an odd request, and it measures no memory.

| Symptom | Cause | Why tests missed it |
| --- | --- | --- |
| A batch that was never appended got DUPLICATE_SEQUENCE_NUMBER, which clients report as success. | "Sequences have no gaps" is false for state that was created at a non-zero sequence, after an expiry. | Producer state expires after a day. |
| A one-node cluster dropped acknowledged records after a WAL bit flip, and could then abort at every start. | With no peer, recovery was vacuously complete. A committed start offset past the shortened log then failed an assertion. | Every fault test had three nodes or more. |
| An append was acknowledged into a dropped fork. | A connection reused a validated name for requests that were already buffered, across its own DeleteTopics. | No client pipelines a drop between two appends. |
| A fetch with `max_bytes` of 1,000 returned 85 MB. | Sealed data was charged at the partition's limit, and a whole batch was returned. | Test batches were smaller than the limits. |
| One ListOffsets took 700 MB and stalled production for 1.4 s. | Duplicate partitions were not refused, and one call on the Raft host read them all. | No test repeated a partition 99,000 times. |
| A leader's memory grew without bound while its followers answered heartbeats but synced nothing. | Backpressure counted applied entries only. | The simulator checks no memory bound. |
| Metadata for a topic took 3 s without a controller. | The request also named a missing topic, which might have been a fork. | Tests asked for one name at a time. |
| A stalled consumer could keep gigabytes of entries alive. | See `journal/measurements/tail-latency.md`. | As above. |
| A fork that a client was writing could go without renewal past its lease (found after the review). | Buffered Produce requests reused one resolution while each waited up to 8 s for admission. | It takes overloaded admission and a lease of seconds. |

All are fixed. Each has a test, except the last two.

## Known and left

- Connections, their request buffers and the bytes of fork descriptors have no budget. Only the number of forks is
  limited, to 500,000.
- On a connection that also carries production traffic, each of a request's up to three stages of fork work can take
  25 ms. A limit of 10 ms was tried: in 27 of 300 simulator seeds such a client then never made progress on a fork,
  since each retry needs a new controller round.
- A recovering replica withholds its vote even where the recovery exchange has shown that the vote would be safe.
- The `ctime` check distrusted 3 of 139 intact disks in the fault campaign. That costs availability only if a second
  node is down. Two of the causes are since ignored; a power loss on a slow disk, and `chown`, remain.

## Authorization, branches and interfaces

A third review, also by a model that had not written the code, followed each Kafka, HTTP and MCP operation through
authorization, ownership and branch naming. It found no path by which an agent or a branch's credential changes
production, or reads records without a grant. It did not cover SCRAM, TLS or the classic rebalance.

| Symptom | Cause | Why tests missed it |
| --- | --- | --- |
| A keyed append that named no partition was appended again by a retry after CreatePartitions. | The new count selected another partition, whose shard did not have the idempotency key. A topic now keeps its counts of the last hour, and the append looks there first. | No test combined the two. |
| During an outage, any principal's cluster status named topics that it had no grant for. | The list of affected topics was not filtered. | The authorization matrix runs on a healthy cluster. |
| A new user read the group offsets of a dropped agent of the same name. Once one of that agent's forks was shared with it, it could share the fork too. | Both checks compared names, not user IDs. | Only access to forks was tested with a reused name. |
| On a branch, a member that subscribed to two topics was refused if other members of its group consumed one each. Production accepts it. | A branch's topics were divided into scopes, like forks beside production. | All members of a test group had one subscription. |
| A branch's lag omitted partitions that had only a copied offset. | Lag read the shard, and copied offsets are in the catalog. | Lag and branches were tested separately. |
| A branch saw `storm:draft` as a parent's name in diffs, promotion reports and `fork.parent`, but can address it only as `draft`. | Those responses used the stored name. | They were not checked for a private fork. |

All are fixed. Each has a test that failed before its fix. A promotion's conflicts also showed keys to a principal with only
the write grant; it now needs the read grant too. Five more were fixed later:

| Symptom | Fix |
| --- | --- |
| A keyed retry across CreatePartitions duplicated if the first attempt was in flight, or if a node had the old count. | Fences; see `journal/decisions/idempotency-keys.md`. |
| One agent could fill a shard's table of idempotency keys for all. | Shares; see `journal/decisions/idempotency-keys.md`. |
| An agent's fork under the name of a deleted or planned topic received the appends of administrators and services. | See `journal/decisions/fork-names.md`. |
| A production group's description named other principals' forks. | It omits the topics of such members. Hiding the members would have shown an empty group that cannot be deleted. |
| Some errors to a branch's credential had stored names, such as `storm:routes`. | The resolver renames its errors, and the authorization matrix searches every response to a branch for the prefix. |

## Caveats that were defects

A rereading of each warning in the documentation, and one failure of a fault scenario, gave two more.

| Symptom | Fix | Rejected, not measured |
| --- | --- | --- |
| A continuous fork kept delivering new production records after its owner had lost the grant, or after its parent was no longer shared. Each read renewed its lease. | The descriptor lists the permissions that the fork follows through, and each read checks them. | Dropping the forks at a revocation destroys their own records, also after a mistaken change. Checking only the root topic's grant refuses a legitimate fork of a shared fork. |
| An abandoned attempt of CreateBranch committed 5.5 s after its retry's branch had been dropped, and brought back the branch and its password. | Clients send one ID with all attempts, and the catalog remembers the last 65,536. | A deadline on the node cannot bound the time before the node reads the request. Tombstones of names would forbid reusing a name. |

In CreateTopics and DeleteTopics the ID is a tagged field. A stock client sends none, so its late attempt still applies,
as it would on Kafka. So does a late change of a topic's configs, from any client.

The authorization matrix found one more on an overloaded machine: `/metrics` named every group and its topics to any
service. Its row had always run before the node's first measurement of lag, which takes 10 s.

The independent check found that a node that was cut off described users from its old map, and called a new user's
password wrong. Both answers now take a controller read. A successful login still takes none.

## The last fixes before 0.1

A model that had not written them read the fixes of sequence gaps and epochs (ee13c69, ca20f16), request IDs (3899b66, 729c920),
keyed appends and fork access (a9f07c5, 3c558e4), fork budgets (c574205, 1718c4f) and stored key filters (80648e4).

| Symptom | Cause | Why tests missed it |
| --- | --- | --- |
| After a revocation, an agent could still learn whether production had received a key, by promoting a child into its continuous fork. | Promotion authorized the parent without the resolver, which checks the followed sources. | The revocation was tested with fetches and searches. |
| Four clients that stopped reading could keep every large fork request of a node from getting memory. | With a full output buffer, a connection stopped reading a frame that already held memory. Only that read has the timeout. | The stalled senders had no unread Produce response. |
| A fork append was not counted against `tail_mb` or `tails` if its connection ended before the commit. It also returned its in-flight permit early. | Dropping a `RemoteHandle` cancels its task. | Clients waited for their responses. |
| A retried batch counted against `tail_mb` again. | The shard's result did not distinguish a retry. | It was documented. |

Each has a test that failed before its fix. A batch in flight at a change of leader is now not counted at all.

The review also found that promotion missed a conflict between writers with different partitioners.
[The promotion journal](../decisions/promotion.md#different-partitioners) has the fix and what remains undetected.

The reading found no cycle among the permits, which an append takes in one order: request memory, staged bytes, bytes in
flight. A stored summary applies only to a block with the same length and 32-bit checksum. These remain, from reading and not measured:

- A service's connection that has carried only fork traffic is in the fork class. So its first production request, if above
  32 KiB, waits for fork request memory. That took up to 4 s, and is now limited to 25 ms. The price is that a service's backlog of
  fork appends is bounded only for each connection, like its production requests.

On a connection that also carries production traffic, the comparison of a new epoch on a fork has half of the 25 ms. With a
slow disk, each of 10 attempts timed out in a scenario. The reads now continue after the timeout, so a retry finds their blocks in
the cache. Pacing and comparing must still fit into that time.
