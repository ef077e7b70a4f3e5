# Testing stock producers under faults

Random faults with well-behaved producers found nothing in 0.1, while directed tests with kafkajs and sarama lost acknowledged records.
Each client has its own way to reuse, skip and restart sequences, so a model of "the" idempotent producer tests too little.
[`tests/fault_matrix`](../../tests/fault_matrix/README.md) runs the real libraries. It was written apart from the [fix](../decisions/content-deduplication.md).

## Design

| Question | Choice | Alternative |
| --- | --- | --- |
| Where is the workload? | In the harness. A driver only sends input lines and prints outcomes, and one clock times all events. | A workload in each driver repeats it in four languages. Not measured. |
| One cluster for each client? | All share one cluster and fault schedule. The CI test took 46 to 76 s on 2 cores of a busy machine. | Not measured. It repeats each restart for each client. |
| When is a duplicate the client's? | When the stored copies differ in producer ID, epoch or sequence, **and** the client is known to do that. | Sequences alone would excuse librdkafka's resend in a new epoch, which the server must refuse. |
| How are responses lost? | A proxy forwards pipelined requests, drops a connection's responses and then closes it. | The existing test proxy forwards one request at a time, so at most one batch is in doubt. |

## Before and after

The scenario `standard`, with seeds 1 to 3, summed over topics and forks. Before is a release build of `04265a5`, and after a
development build of `03baa26`. A run waits for stalled producers, so the earlier runs are longer and have more records.
Each client had 36 chances to stall. Other work kept the machine busy, and the earlier runs predate `1e90393` (below), so a single stall there may be the machine's.

| Client | Acknowledged, before | Missing | Resequenced | Stalls | Acknowledged, after | Missing | Resequenced | Stalls |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| kafkajs 2.2.4, 8 concurrent sends | 70,914 | 50 | 35 | 1 | 19,725 | 0 | 130 | 0 |
| The same, each to several partitions | 51,840 | 73 | 1,384 | 11 | 20,890 | 0 | 218 | 0 |
| The same, one send to one partition | 72,120 | 0 | 0 | 1 | 20,710 | 0 | 0 | 0 |
| sarama 1.61.0 | 72,645 | 16 | 0 | 0 | 19,553 | 0 | 0 | 0 |
| The same, 1,000 retries | 66,469 | 0 | 0 | 10 | 19,550 | 0 | 0 | 0 |
| sarama 1.22.1 | 17,204 | 0 | 0 | 34 | 17,859 | 0 | 0 | 0 |
| aiokafka 0.15.0 | 33,864 | 0 | 0 | 36 | 19,629 | 0 | 0 | 0 |
| kafka-python 3.0.13 | 73,798 | 0 | 0 | 1 | 19,354 | 0 | 0 | 0 |
| librdkafka 2.16.0 | 73,746 | 0 | 0 | 0 | 20,201 | 0 | 0 | 0 |
| Java 3.8.0 | 72,775 | 0 | 0 | 0 | 20,129 | 0 | 0 | 0 |
| franz-go 1.22.5 | 73,009 | 0 | 0 | 0 | 19,217 | 0 | 0 | 0 |

Without the proxy, 0.1 lost 15 of 50,451 acknowledged kafkajs records in three runs of a kill and a rolling restart (several partitions and
at most 5 records a send). With only oversized records, sarama 1.61.0 lost 212, 418 and 692 of about 20,000 on a fork, and none on the topic.
After the fix it lost none of 336,559.

On `03baa26`, 26 runs that cover all 12 scenarios acknowledged 6,751,464 records, with no violation. Fourteen of them had all clients.

## Defects of the clients

The checker excuses these. Each is counted in its output.

- **kafkajs resolves a `send()` to several partitions without sending one of them,** if that partition moves to a broker that has already answered.
  The result lacks the partition, and the driver counts its records as failed: 2,140 of 326,344. An application that ignores the result loses them.
- **kafkajs gives one broker another's node ID,** if the seed broker's connection closes during a metadata refresh. A trace showed one partition going to two nodes and
  another to none for 11 s; the cause is from its source. It raises no fatal error, so the driver observes the broker pool and reports one. That did not occur in the 26 runs.
- **sarama 1.22 treats its own end-of-retries marker as a record.** The application gets an error for a message that it never sent, and the partition never
  sends again. The driver reports that as fatal: 16 times in 23 runs.
- **kafka-python fails every later send after `MESSAGE_TOO_LARGE`,** or after a timeout of InitProducerId. Only a private attribute shows the state.

## Wrong guesses

- **sarama's loss needs only an oversized record.** Two runs at 2,000 records/s lost nothing. The scenario now offers 20,000, so that records are queued when one fails.
- **A fork has its topic's `max.message.bytes`.** In 0.1 it accepted the oversized records, so the first run tested nothing there. Fork producers now exceed the fork's own limit.
- **sarama duplicates on its defaults.** It never did, so it is allowed no duplicate.
- **A producer has recovered when a new record is delivered within 10 s.** That measured throughput: sarama retries a backlog one record a request.
  Since `da059d3` each delivery restarts the 10 s, and a new record must still follow on every partition.
- **Stalled forks mean a deduplication fault.** At a load average near 100 on 32 cores, fork appends took 1 to 5 s while topics answered within 60 ms.
  Fork threads run under `SCHED_IDLE`, and the clients share their machine. Since `1e90393` the harness gives them normal priority. `standard` had 13 stalls before that, all on forks, and none after.
- **Content digests suffice.** With them alone nothing was lost, but both sarama releases stalled, because each retriable refusal spent a retry of all queued records. `8909122` fixed that.

Once, before `1e90393`, franz-go needed 10.1 s on a topic after a pause of two nodes. It refreshes metadata at most every 5 s, and got `NOT_LEADER_OR_FOLLOWER`
twice from the node that then accepted the batch. The cause is not confirmed, and it did not recur.

## With the default thread priorities

A release build of `39072e7` ran each of the 12 scenarios once, on its own idle machine of 8 vCPUs, without the change of priorities and without sarama 1.22.
Of 4.5 million acknowledged records none was missing or at another offset, and only kafkajs duplicated any. There was one violation, in `timeouts`: after all nodes were killed,
one partition of sarama with 1,000 retries delivered nothing for over 10 s. Its sends failed with "circuit breaker is open", which by its source lasts 10 s after three
failed lookups of a partition's leader.

The suspect was that nodes [close connections until they have a majority](../decisions/client-failover.md). The errors do not support that. With all nodes killed for 3 s,
lookups failed after 1.7 and 2.6 s, when no node ran, and after 3.5 to 3.7 s with `LEADER_NOT_AVAILABLE` during the first election. The breaker then
stayed open until 13.6 s, although the cluster was ready after 4.2 s. Outages of 0.3 to 2 s did not open it. With `Metadata.Retry.Max = 100`, three outages of 3 s
and one of 10 s failed no record, and delivery resumed within 0.3 s of readiness. The matrix keeps the default, so `kill_all_nodes` can still report this stall.
