# `produce` dropped the middle of its input and stored the rest

**Found by** the independent test of the interfaces.

**Symptom.** After one oversized line, about 9,000 valid lines were missing and 31,000 later ones were stored. With
`max.message.bytes=100000`, no short line was stored at all.

**Cause.** After a failed batch, the producer sent the queued ones in a new epoch. Its batches had 256 KiB whatever the topic
allowed.

**Fix.** With `stops_at_failure`, a partition's later batches fail too. The command reads the topic's limit, and keeps its batches
below it.

**Tests.** `pytest::test_produce_stores_a_prefix_of_its_input`,
`pytest::test_produce_keeps_its_batches_below_the_limit_of_the_topic`.

**Cost.** One DescribeConfigs request. Without the controller, the command waits 2 s for it and then uses the default size.
