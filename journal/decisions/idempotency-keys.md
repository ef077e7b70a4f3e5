# Idempotency keys

## Problem

An HTTP client has no producer ID or sequence, and retries after a timeout, often on another node. The
retry must append nothing and return the first offset, also after a failover, and a key that is reused
for other records must be an error. So the decision belongs in the shard's replicated state.

## Options

They were reasoned about, not measured.

| Option | Verdict |
| --- | --- |
| A table on the node that took the request | Lost with the node, and unknown to the others. |
| Hash the key into a producer ID, with sequence 0 | Needs no new state, and was the first plan. But a producer's table is a sorted vector, so random IDs cost a move of the table for each append; it keeps entries for a day without a bound; it compares only the record count, not the body; and the expiry of one high ID would switch off the check that an unknown producer starts at sequence 0. |
| Store the key in a record header, and search the log | Changes the user's records, and reads the disk at apply. |
| A bounded table in each shard | Chosen. |

The table maps a 128-bit digest of caller, log and key to a 64-bit digest of the request and the offset.
It is in the checkpoint. Only the command for conditional appends touches it, so Kafka appends pay nothing.

## When the table is full

The two minutes of this section have [since become an hour](../bugs/interfaces/idempotency-key-evicted-early.md).

Evicting the oldest key unconditionally would turn load into silent duplicates. A full table evicts only
a key that is two minutes old, and otherwise refuses the new append with 429. That caps a shard at
65,536 / 120 = 546 keyed appends a second. A day's lifetime was dropped for an hour's: keys expire only
when later ones arrive, and a day would fill every table at a modest rate, about 11 MB a replica.
Fork work has its own table, so an agent cannot make production's appends fail.

At first all agents shared theirs without shares, so one of them could get the others 429 and cut the life of their
keys to two minutes. These options were reasoned about, not measured:

| Option | Verdict |
| --- | --- |
| A table for each principal | Memory grows with the principals, and without authentication a client invents those. |
| A fixed quota in one table | With 3,000 agents it is about 20 keys, or else a few agents still fill the table. |
| Evict from the largest owner when the table is full | If all its keys are younger than two minutes, the others still get 429. |
| An owner holds at most twice the free slots, and evicts only its own keys | Idle owners keep their slots for an hour, so a dozen bursts in a row exhaust the table. |
| That limit, and eviction from the largest owner | Chosen. One owner leaves a third free. The table grew by half, so that one owner keeps its 546 a second. |

Several principals that each run to their limit within two minutes can still shrink the free third, by a factor of
three each. That ends when their keys are two minutes old.

Keys expire in the order of (time, digest), not of arrival, because a replica that restores a checkpoint
does not know the arrival order and must evict the same key as its peers. The time that decides expiry
is the cluster's conservative one, so one node's clock cannot expire a key early.

## Added partitions

Two attempts can see different partition counts, and so select different shards. The first fix only looked for the
key in the partitions of the earlier counts. A scenario that sends each request to all three nodes during
CreatePartitions shows that this is not enough: the lookup can precede the other attempt.

The lookup was already a commit, so it now leaves a *fence*: an entry that refuses attempts with a lower count. The
shard's order decides between the fence and the append. A fenced node waits for the new map and starts again. The
fence stores a count, not a flag, because a later count can select the same partition again. Counts are kept for only
an hour, so a node also holds such an append back while a peer reports a newer map.

Not built: a controller read for each append would make production depend on the controller, and still miss an attempt
in flight. A fence for the whole topic in each shard needs every shard to be available before any append under the new count.

## `expected_offset`

A retry of a successful conditional append gets a conflict, not its first result. Deriving a key from the
offset and the body would give a friendlier retry, but two workers that append the same record at the
same offset, to take a lock for example, would then both be told that they had won. A client that wants
both sends both. For the same reason a node repeats a timed-out append by itself only if it has a key.

## Slots beyond the table

A fixed table with keys of an hour allowed one caller 18 appends a second, and 13 agents could fill it. A larger table in each of 24 replicas
has no bound in memory. So each node counts the keys beyond the fixed capacity over all its replicas, and reports how many more fit into 10% of its
memory. The proposer puts the lowest report into the entry, so apply stays deterministic. A full budget still reports 128 slots, which admits only owners with under 256 keys, until those take another 5%.

The rates are computed, **not measured**: 49 a second with 256 MiB, 515 with 4 GiB and 2,000 with 16 GiB. Keys on disk would remove the limit,
for a read at apply. The test is `overflow_slots_admit_keys_beyond_the_capacity_and_small_owners_first`.
