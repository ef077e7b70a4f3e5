# A resend that cannot be compared is refused

**Problem.** The first batch of a producer's epoch is [compared with its earlier batches](../bugs/producers/new-epoch-resend-stored-twice.md).
If those were deleted, or the object store took over 1 s, it was stored unchecked, and a resent middle part was stored twice.

| Option | Result |
| --- | --- |
| Refuse whenever an earlier batch cannot be read | Not measured. A producer that has been idle for longer than the retention would fail in every later epoch. |
| Keep a fingerprint of every record | Not measured. It takes 4 bytes a record in each entry, and in each producer's state. |
| Keep each batch's lowest and highest timestamp, and refuse only a batch between them | Chosen. A resent record keeps its timestamp, so no clock is involved. |

An evicted batch is now awaited, with retriable errors. A deleted one gives `INVALID_RECORD`.

**Cost.** About 10 bytes a batch in each entry, and 24 bytes of memory for each remembered batch. New records whose timestamps lie
inside a deleted, possibly unanswered batch of the same producer are refused until the application starts another producer.
