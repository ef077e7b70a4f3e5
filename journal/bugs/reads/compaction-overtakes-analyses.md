# Compaction and transactions gave diffs and queries wrong answers

**Found by** the independent test of release 0.4. Each feature had been tested alone.

**Symptoms.**

1. After a pass, an unwritten continuous fork had "3 added, 2 equal" records against its parent.
2. A slow query counted 0 of 3 keys in a compacted topic that was being written.
3. While a continuous fork had its own open transaction, the diff called the parent's later records "removed".
4. An edit that needed a record above the last stable offset used a whole core until that transaction ended.
5. While the transaction that an edited fork's point had cut was open in the parent, the diff called the inherited records behind it "added".

**Causes.** Diffs and queries fix their offsets first. They noticed retention, which moves the start, but not a pass, which leaves holes.
In 3 and 5 the two sides ended at different stable offsets. In 4 the loop expected each page to advance.

**Fix.** A horizon only rises, so one check after the reads covers them all. The diff is refused if the parent's horizon is above its first offset,
and a query if it is above the fixed end. Cases 3 to 5 are refused until the transaction ends.

**What failed.** For 3, ending the parent's side where the fork's does. That needs the count of own records below the stable offset, and a prefix
at an offset has only an upper bound. An internal temporary fork would give a query a stable view, but costs two catalog entries (not measured).

**Tests.** `test_content_diff.py`, `test_compacted_queries.py` and `test_edit_that_needs_a_record_behind_an_open_transaction_is_refused`.

**Cost.** One more round to the leaders for each diff, and for each scan of a topic. A pass that ends after the last read fails a query needlessly.
