# kafkajs stored a retry under a new sequence

**Found by** the [fault matrix](../../testing/client-fault-matrix.md), which excused it.

**Cause.** After any error kafkajs takes the batch's sequences back. A concurrent send gets them, and the retry of the stored batch gets later ones.

**Fix.** A rewind in epoch 0 marks the batches that the client can have taken for failed. For 10 minutes, their records get `INVALID_RECORD` under any other sequence, once on each connection.
Their offset would be a guess: a batch can also look displaced after its acknowledgement, and equal records can really be sent twice.

**Tests.** `retry_under_a_later_sequence_is_refused_after_a_rewind`, `retry_is_refused_if_its_attempt_failed_after_its_successor`, `retry_is_refused_if_its_attempt_was_stored_after_its_rival`.

**Cost.** Such a `send()` fails although its records are stored. After a rewind, records that equal a marked batch fail once. A producer's checkpoint value can have one more field, at protocol version 5.

## What remains

- **Overlapping sends may still be stored twice,** so `kafkajs` keeps its exemption. In the matrix's 11 scenarios with seed 1, 3 of 22 logs had 7 duplicates. In the one traced, two rivals both lost their
  responses, and the first then got its offset under the shared sequence. Such a retry now marks its rivals; the other duplicates were not traced.
- **A `send()` to several leaders can be stored twice.** When one leader fails, kafkajs sends again to those that have not answered yet. Both attempts succeed, with consecutive sequences, on one connection,
  exactly like two calls with equal records. A refusal of those would fail every producer that repeats a message. So `kafkajs-mixed` keeps its exemption.
- **Equal batches under one sequence** are one batch to a log: a retry differs from another send only in its timestamps, and kafkajs renews those. Different ones are each stored, at their own offsets.
- **A `send()` that omits a partition** sends no request for it.
