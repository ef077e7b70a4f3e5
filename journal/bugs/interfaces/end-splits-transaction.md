# A start at the end split an open transaction

**Found by** a model-written tester, as `consume_from_end_splits_transaction`. Another showed the same for `group reset-offsets --to end`, with `reset_to_end_splits_transaction.py`.

**Symptom.** `consume --from end` printed only the later records of a transaction that was open at its start.

**Cause.** The client's ListOffsets had no isolation level, although its fetches read committed records.

**Fix.** Both commands use the last stable offset, as librdkafka and Java do. So does a reset by a time without a match. `--until-end` and `--since` keep the high watermark. As with those
clients, a transaction that had committed earlier can have records on both sides of that offset.

**Tests.** `tests/transactions/test_starts_at_the_end.py`.

**Cost.** None.
