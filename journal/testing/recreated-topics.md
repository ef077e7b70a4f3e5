# Recreated topics, keys and late requests on real processes

A model that had not written these mechanisms tested them, with dev builds on a 32-core host at a load of 60 to 130.

## A recreated topic against a new one

One script of 1,813 requests ran on a new topic and on one with the first offset 70,000, and the responses were compared after subtracting that.
It covered 19 kinds of fork, branches, promotion, lag, added partitions, retention and deletion. Each difference came from code that took 0 for an empty
partition's offset.

| Defect | Fix |
| --- | --- |
| A diff counted 70,000 parent records for each added partition. | It counts from the first offset. |
| The check `unchanged` refused an unchanged parent, if the fork excluded a partition or the parent had gained one. | Likewise. |
| `consume --from 0`, `group reset-offsets --to 0` and Python's replay refused an offset that the nodes serve. `--shift` moved nothing. | A topic's description has `first_offset`. |
| A fork's description listed empty partitions. | It omits them. |

## Stock clients on their defaults

| Observation | Outcome |
| --- | --- |
| After a topic was recreated with another partitioner, Python misplaced 16 of 20 keys, also through a new handle. A running `produce` did too. | Both read the config again. |
| A `multiprocessing` child lost 5 of 5 queued records without a message, since it runs no `atexit` function. | The polling thread is no daemon. |
| A throttled fork closed an `acks=0` connection, and kafka-python lost 5 of 973 records of a topic, without any fault. | Throttling closes no connection of a topic. |
| librdkafka's DeleteRecords failed 24 of 30 times after the same client had recreated the topic, as in release 0.3. | A limit. Exempting requests with an offset was tried and was wrong: a late one beyond the old topic's end deletes records of the new one. |
| Of 30 config changes by one client, 10 failed for kafka-python and 9 for aiokafka; 6 and 8 in release 0.3. | A limit. Ordering by client would let a client's own delayed change undo its later one. |
| With the policy `latest`, 6 of 16 group consumers skipped a recreated topic's first records, and 0 of 8 with manual assignment did. | Documented. A fix would give a new topic the old one's groups. |
| A service could not give a topic the name of an agent's dropped fork, even with `name.reuse=true`. | It can. |

## What held

- Two runs of 100 s, one with a replay node and a `file://` store, recreated a topic 122 times, a private topic 114 times and a continuous branch's topic
  138 times, under 23 kills and 23 pauses. No name, partition and offset denoted two records.
- In those runs, no retry with a request ID got a second generated name, and no retired name was taken.
- A copy of 2,005 records with binary, null and empty fields and negative timestamps was exact.
