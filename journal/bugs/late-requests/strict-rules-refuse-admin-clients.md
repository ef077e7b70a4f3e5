# Stricter rules for late requests refuse admin clients without a fault

**Found by** the audit of 0.4.0, which showed that three limits are bugs: `late_deletion_erases_commit`, `test_request_after_a_response_counts_as_recent`, and
`admin_clients_take_turns` with `active_admin_refused_after_reuse`. **Two parts are fixed ("What was kept"). For clients that repeat nothing they are limits, and the [rest](#verdict) is open.**

**Cause.** A Kafka request has no send time, and most admin clients do not repeat a refused one.

**Attempts.** A prototype had three changes:

1. Every DeleteGroups, OffsetDelete and commit without membership is refused once after a commit that can be later. `late_deletion_erases_commit` then passed.
2. A config change is as old as its connection, and not as its last response. The same for appends and commits was not built.
3. A node closes its idle connections that have no data traffic, at each LeaveGroup and at each broadcast of a catalog index.

Five admin clients ran at once on their defaults, against three nodes without a fault; one run of each build. A cell has the failed calls without a change, with 1 and 2, and with all three.

| Calls | librdkafka | Java | kafka-python | aiokafka | kafkajs |
| --- | --- | --- | --- | --- | --- |
| 6 deletions of a group whose member has committed and closed | 0, 6, 0 | 0, 0, 0 | 0, 6, 1 | No such call | 0, 1, 1 |
| 6 resets of such a group | 0, 6, 0 | 0, 0, 0 | 0, 6, 0 | No such call | Not run |
| 6 such deletions, each after a description | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | No such call | 0, 0, 0 |
| 12 config changes by one client | 0, 0, 0 | 0, 0, 0 | 2, 2, 0 | 5, 5, 4 | 0, 0, 0 |
| 12 by two clients in turn | 5, 5, 0 | 0, 0, 0 | 0, 6, 0 | 7, 6, 7 | 0, 0, 0 |
| The same, each after DescribeConfigs | 0, 6, 0 | 0, 0, 0 | 0, 6, 0 | 5, 6, 8 | 0, 0, 0 |

**Why the prototype was not kept.** Changes 1 and 2 alone fail every ordinary deletion or reset by librdkafka and kafka-python. Change 3 removes most of those refusals, but a request can cross the close:
both failed deletions in its column were closed connections. Any request can, also one that has nothing to do with the change. It also closes the bootstrap connections of consumers
and producers, and does nothing after an expired session or a commit without membership. Why it did not help aiokafka was not traced.

**What was kept.** Java repeats a refusal, as its column shows, so it gets change 1 (`test_deletion_by_java_is_refused_once_after_a_later_commit`). An idempotent producer's
[appends](pipelined-append-reaches-newer-log.md) get change 2, without a close.

## The trade-off

The claim is that no server both stops every late request, and completes every call of a run without faults, for a client with these properties. librdkafka's admin client has all three.

- It sends a call's request once, and reports any error or lost connection to its caller.
- The request has no send time and no value from an earlier response.
- It keeps its connection after a timeout, and sends on any connection that it believes to be open.

Let X be the request: a group's deletion, or a lower retention. Let Y be another client's conflicting change: a commit, or a higher retention. The admin client's connection is open and idle at time 0, and the server acknowledges Y at time 3.

1. The client sends X at 4, and waits.
2. It sends X at 0.1 and reports a timeout at 2. The network holds X until 4, and the other client sends Y because of that timeout.

Until X arrives, the server's inputs are equal, and so is all that it does. It has these choices:

| The server | Fails in |
| --- | --- |
| Runs X | History 2, which loses Y. |
| Refuses X, whatever the error | History 1, which has no fault. |
| Holds X until the connection proves to be alive or current | Both get the same proof. The client is alive in both, and acknowledges the same packets. The protocol has no request from a server, and a later request of the client follows X in both. If none comes, the hold is a refusal. |
| Closes the connection before X arrives | History 3: as 1, but the client sends its request just before the close reaches it. That request can be any call, also one that has nothing to do with Y. |

Delaying Y's acknowledgement until the client has confirmed the close does not remove history 3, since the client's calls do not depend on Y. Neither does running the request that crosses the close, because its response
cannot follow the close. Choosing the connections by name does not help: before its first deletion of a group, a client need not have named that group. And a server that never closes is in one of the first three rows.

For a pipelined X, add a request R that is answered at 3.5. In history 1 the client sends R at 3.4 and X after its response. In history 2 it sends both at 0.1, and the network delivers them at the same times. The table is unchanged.

So the choice is between a loss that needs a delay beyond the sender's timeout, and failures in plain use. A close makes those failures rarer for librdkafka, whose thread notices it at once, but spreads them to unrelated calls.

**Review.** A model-written tester found no input that separates the histories, and noted that the third property is not needed, since the network can delay a FIN too.
It objected that refusing in both histories loses nothing, so that this is a trade-off and no proof, and that the nodes did not yet refuse wherever the client repeats.

## Proof: refusing and closing both break plain use

The project requires two things: no late request undoes a later change, and a stock client's calls succeed in a run without faults. The table shows that a server breaks the second if it keeps the first.
Neither failure is confined to a rare history:

- **Refusing** fails history 1 every time: a consumer commits and stops, and an admin client that is already running deletes or resets its group. That is 6 of 6 calls of librdkafka and kafka-python above.
  No error code helps, since these clients repeat none.
- **Closing** must precede X for history 1 to succeed. Any connection can carry X for any group, since a client sends its lookup of the coordinator on any connection, and caches the result. And any commit of a consumer without
  membership can be its last, after which its group can be deleted at once. So the coordinator must close every idle admin connection at each such commit, and whenever a group loses its last member.
  Closing only the connections that have named the group leaves the refusal for the others, and still closes those of lag monitors.

A proxy measured the best case of closing: it ended only its own direction, and only while no request was unanswered, once a second. Each client on its defaults called DescribeConfigs in a loop with pauses of 0 to 40 ms, for 90 s,
against one node on a busy host (one run). Without closes, each made about 3,900 calls, and none failed or took over 0.1 s.

| Client | Closes | Calls | Failed | Slowest call, s |
| --- | --- | --- | --- | --- |
| librdkafka | 31 | 498 | 0 | 9.3 |
| Java | 142 | 3,624 | 0 | 0.1 |
| kafka-python | 85 | 3,772 | 3 | 0.04 |
| aiokafka | 87 | 3,947 | 2 | 0.06 |
| kafkajs | 85 | 3,926 | 3 | 0.04 |

So about 3% of the closes failed an unrelated call of three clients. librdkafka doubles its reconnection backoff after each close, so closing would spread the 9 s wait of agents that reuse names to all its admin clients.
One consumer that commits every second would cause all this, in a run with no conflict at all. The same holds for closes at config changes and recreations, at the rate at which agents make those.

**A proof of life** before X runs has no message in the protocol. The node could send the response's first byte, and wait for its TCP acknowledgement. But librdkafka keeps its socket after a call's timeout,
and a proxy acknowledges for a client that has gone. The `timeout_ms` of a request is no bound either: librdkafka's `request_timeout` is independent of it, and group requests have none.

**What follows.** For a client that does not repeat, each kind of request keeps one of the two failures. The nodes refuse changes of topics, where a late request deletes records and conflicts are rare.
They run a group's deletion or reset, where the refusal would fail the ordinary use. Clients that repeat get both: Java and `forklog-client` for a group's deletion or reset, and [most idempotent producers](pipelined-append-reaches-newer-log.md).
kafkajs repeats config changes, but sends nothing that identifies it. franz-go and current sarama [name their software](#go-clients).

**Cost.** Java's deletion or reset takes one more attempt after a commit that follows its connection's last response.

## Verdict

A second model-written tester, who wrote neither the code nor the proof, found that **it holds for clients that never repeat a request**. librdkafka, kafka-python and kafkajs repeated
DeleteGroups after none of 130 error codes, nor after a close. Those cases, and appends with `acks=0`, are now [limits](../../../docs/reference/limits.md#an-admin-client-that-repeats-nothing-is-refused-or-runs-late).

The proof does not cover a client that is identifiable and repeats. These cases stay in the known issues. Their expected failures are in `tests/consistency/test_pipelined_appends.py`, apart from the last:

| Case | Why it is open |
| --- | --- |
| Java's pipelined commits | The tester proposed to date them by their connection, refuse and close. That was not built. The same rule for appends [was undone](pipelined-append-reaches-newer-log.md), and this close would also hit the member's heartbeats and asynchronous commits, which Java does not repeat. |
| Idempotent batches of sarama 1.22 with its default client ID; appends of Go clients with a software name and without idempotence | Not built. The latter need the close, and their retries can be turned off too. |
| Appends of kafka-python without idempotence | A close some time after the last response, with no request served meanwhile, was not tried. |
| Pipelined config changes | kafkajs repeats them, and Go clients were not measured. |
| A reset by sarama, and a deletion by a sarama that names no version of its own (`late_deletion_erases_commit`) | See below. |

## Go clients

**The proof does not hold for franz-go,** as a model-written developer found. From 1.22.5 it repeats DeleteGroups, OffsetDelete, OffsetCommit and LeaveGroup after `COORDINATOR_LOAD_IN_PROGRESS`, and its handshake names that version.
So it now gets Java's rule (`test_deletion_by_franz_go_is_refused_once_after_a_later_commit`). `kadm` made each of the four calls three times on three nodes, on its defaults. A late request was held past its timeout, and its close was withheld.

| franz-go | Late requests that undid a later change | Failed timely calls | Slowest timely call, ms |
| --- | --- | --- | --- |
| A build after 1.22.5, before the fix | 12 of 12 | 0 of 12 | 13 |
| 1.22.5 | 0 of 12 | 0 of 12 | 290 |
| 1.22.4 | 12 of 12 | 0 of 12 | 13 |

**sarama and earlier releases of franz-go** need a rule for each kind of request. A proxy answered a request with each of 134 error codes, and closed its connection once:

| Client and request | Repeated after |
| --- | --- |
| sarama 1.44.0, DeleteGroups | Nothing |
| sarama 1.46.0, DeleteGroups | `COORDINATOR_NOT_AVAILABLE`, `NOT_COORDINATOR`, the close |
| sarama 1.62.0, OffsetCommit of its offset manager | Nothing |
| franz-go 1.22.4, OffsetDelete | The close |

**Fix.** Two connection flags describe only the current request: whether its sender repeats it, and whether that needs `COORDINATOR_NOT_AVAILABLE`. Replay nodes forward them like the others, so no format changes.
An OffsetDelete of an earlier franz-go is refused by closing its connection. The real clients ran on their defaults against three nodes, with one late and one timely call of each kind that they have.
Each followed a member's commit or join.

| Client | Late requests that undid the change, before and after the fix | Failed timely calls after it |
| --- | --- | --- |
| franz-go 1.12.0, 1.18.1 and 1.22.4: all four calls | 12, 0 of 12 | 0 of 12 |
| sarama 1.61.1 and 1.62.0: both deletions, and the removal | 6, 0 of 6 | 0 of 6 |
| sarama 1.47.0: DeleteGroups | Not run, 0 of 1 | 0 of 1 |
| sarama 1.44.0, 1.45.0 and 1.46.0: DeleteGroups | 3, 3 of 3 | 0 of 3 |
| sarama 1.61.1 and 1.62.0: a reset by the admin client, and one by the offset manager | 4, 4 of 4 | 0 of 4 |

**Test.** `test_go_client_gets_only_the_refusals_that_it_retries` in `tests/groups/test_abandoned_group_requests.py`. Its four cases with a refusal fail without the fix.

**Failed attempt: sarama's resets.** A proxy named franz-go 1.22.5 in the handshake of sarama 1.62.0, which selects the strict rule for every request. Both late resets were then refused.
But in a run without a fault, the offset manager's `ResetOffset` and `Commit` stored nothing and returned no error. That is a silent loss in plain use, which is worse than the bug.

The admin client's `AlterConsumerGroupOffsets` does repeat a refusal, but no node can select it. Its request and the offset manager's were equal byte for byte, apart from the correlation ID, and both can use one connection.
So histories 1 and 2 above hold with the offset manager as the sender of 1, and either as that of 2. A preceding OffsetFetch does not separate them: the offset manager sends none after a reconnection,
and an admin client can list the offsets first. No second person has reviewed this argument, so it stays a known issue.

**Earlier sarama.** Up to 1.44 it repeats nothing, so the proof above applies. 1.45 and 1.46 repeat, but name the version of the application instead of their own, as 1.44 does, or `dev`. A build without module versions names `dev` too.

**Cost.** Such a call waits for one retry backoff after a commit that follows its connection's last response: about 0.1 s for sarama, and 0.25 s or more for franz-go. The close also ends that connection's other requests, which franz-go repeats.
By reasoning, an application whose own version is 1.47 or higher, with sarama 1.44 or earlier, can be taken for a later sarama. It then gets the refusal as an error.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_deletion_by_java_is_refused_once_after_a_later_commit`, `test_deletion_by_franz_go_is_refused_once_after_a_later_commit` with release 0.4.
