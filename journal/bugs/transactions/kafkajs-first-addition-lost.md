# kafkajs loses or repeats committed records after a close at its first addition

**Found by** a model-written tester: `kafkajs_first_addition_lost`. The loss had been [suspected](kafkajs-retry-loses-records.md). Release 0.4 has it too.

**Symptom.** Each transaction sent one record to a topic with one partition, and one without a key to a topic with three. A proxy closed the connection at the first AddPartitionsToTxn.

| Build and fault | Commits, of 60 | Lost records | Repeated records |
| --- | ---: | ---: | ---: |
| `10fd232b`; the close, and 50 ms of delay for one FindCoordinator | 54 | 5 | 20 |
| `10fd232b`; only the close | 58 | 1 | 7 |
| `10fd232b`; only the delay | 60 | 0 | 0 |
| Release 0.4; both | Not recorded | 5 | 21 |

The topic with one partition had repeated records too.

**Cause.** The new connection carries all successful additions, so `find_additions` in `broker/src/transactions/omitted_batches.rs` takes it for uninterrupted. The retry's Metadata request precedes the first addition.
The send's other request waits one backoff for its coordinator, and races the retry. If it wins, the retry omits a record. Otherwise both are sent.

**Rejected,** by reasoning: counting Metadata requests from the close of the previous connection. `disconnect` and `connect` between two transactions leave the same close and request, so fault-free commits would be refused.

**Fix.** kafkajs sends FindCoordinator before each request to its coordinator. Each node keeps the recent lookups (`cluster/src/lookup_history.rs`), and the coordinator the instant of the producer's last request
that is no successful AddPartitionsToTxn. If that precedes the commit's connection, the nodes count the lookups since then. More lookups than requests on the connection show a lost request or response, and refuse the commit.
The count is a lower bound, so an idle close or a `disconnect` refuses nothing.

**Measured.** The script's 60 commits are all refused, with and without the delay. 350 fault-free transactions, each on new connections, had no refusal.

**What remains,** by reasoning. The count misses a lookup on a node that cannot be asked, has restarted, or has answered 65,536 later ones. It also misses one that follows the previous request by less than the latency of the call between the nodes,
plus 0.1% of the time until the commit. A coordinator that has moved, restarted or evicted the producer since that request counts nothing.

**Corrected.** A model-written tester's `branch_lookups_refuse_commit` showed that two branches of one owner shared their lookups, so one's commit refused the other's without a fault. The key now has the branch.

**Corrected again.** The same tester's `returned_coordinator_refuses_commit` showed that a coordinator that returns to a node has its old checkpoint there, and counted the lookups of transactions that another node had coordinated.
That refused 2 of 8 whole commits, in 2 of 2 runs. The key now also has the node that the lookup has named, so a coordinator counts only its own. The script then had 8 of 8 commits.
A first addition that was lost at a returned coordinator still refused its commit (2 of 2).

Ignoring a checkpoint from before the present leadership was rejected, by reasoning: it would miss that loss, and also one after a re-election of the same node.
Two cases remain, by reasoning. An addition that is lost at another coordinator is not counted, which an old checkpoint did by accident; a node without one has never counted it.
And a request that was lost before the coordinator left can refuse the first commit after its return.

**Tests.** `test_lookups_of_another_branch_refuse_no_commit_on_a_new_connection` and `test_transactions_of_another_coordinator_fail_no_commit` fail without the corrections. `test_lost_first_addition_fails_the_commit` in `tests/transactions/test_kafkajs_transactions.py`, whose four cases commit without the fix.
`test_reconnection_between_transactions_fails_no_commit` and `test_idle_close_between_transactions_fails_no_commit` guard against needless refusals.

**Cost.** A whole transaction is refused too after a lost first addition, unless its producer writes only to one topic with one partition.
The first commit on a new connection calls all nodes.
A node keeps up to 3 MiB of lookups. Protocol 7 has one more request, `CountCoordinatorLookups`.
