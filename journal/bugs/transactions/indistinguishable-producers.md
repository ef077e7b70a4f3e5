# A copy on a fork fences production, and kafkajs stores an unkeyed retry twice

**Found by** model-written testers and the audit of 0.4.0. Neither is fixed; the manual's advice, which invited both, is corrected.

## `copy_on_fork_fences_production.py`

A service starts a copy of itself on a fork, with production's credential and `transactional.id`. The copy aborts and fences production.

InitProducerId names no log, and precedes every request that does. So a node gets the same request in these histories:

1. Production restarts on another machine. The response must fence its predecessor and abort that one's transaction, whose staged offsets block the successor's consumer.
2. A copy starts, and will write to a fork. The response must do neither.

| Option, by reasoning | Why it fails |
| --- | --- |
| Fence at the first addition of a partition | In history 1 the successor reads its state first, and the predecessor could still commit meanwhile. That breaks exactly-once processing. |
| A namespace for each host or client ID | In history 1 the successor can have another of each. |

The ambiguity ends if the copy has its own principal: an agent or a branch has its own transactional IDs.

## `kafkajs_unkeyed_retry_stored_twice.py`

kafkajs 2.2 runs its partitioner again for each retry (`producer/sendMessages.js`), and stamps the records again. Partition 1 then gets the same batch, with its own next sequence, in these histories:

1. A record was stored in partition 0, its response was lost, and this is the retry.
2. The response arrived, and the application sends an equal record after a reconnection.

A node cannot know whether a response arrived before its connection failed. Omitting the batch loses a record in history 2. Refusing it fails a valid send there, and would need each append to consult all partitions of the topic, in other shards. A key or a `partition` keeps the retry in its partition, where it is recognized.

## Check

A model-written tester checked both proofs by reasoning, and found no flaw. Refusing both histories would refuse production's restart, or valid sends.
