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

Evicting the oldest key unconditionally would turn load into silent duplicates. A full table evicts only
a key that is two minutes old, and otherwise refuses the new append with 429. That caps a shard at
65,536 / 120 = 546 keyed appends a second. A day's lifetime was dropped for an hour's: keys expire only
when later ones arrive, and a day would fill every table at a modest rate, about 11 MB a replica.
Fork work has its own table, so an agent cannot make production's appends fail. Agents do share theirs.

Keys expire in the order of (time, digest), not of arrival, because a replica that restores a checkpoint
does not know the arrival order and must evict the same key as its peers. The time that decides expiry
is the cluster's conservative one, so one node's clock cannot expire a key early.

## `expected_offset`

A retry of a successful conditional append gets a conflict, not its first result. Deriving a key from the
offset and the body would give a friendlier retry, but two workers that append the same record at the
same offset, to take a lock for example, would then both be told that they had won. A client that wants
both sends both. For the same reason a node repeats a timed-out append by itself only if it has a key.
