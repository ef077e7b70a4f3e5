# An unsent response keeps whole log entries in memory

**Open.** Found by a model-written tester, who checked [the bound on unsent responses](unread-responses-memory.md).

**Symptom.** Each Produce request had 32 partitions of 30 KB, and 25 consumers each fetched one partition and stalled. Their 24 MiB of responses took a node of 256 MiB to 653 MiB, and release 0.4 to 650 MiB.
With one partition in each request, the peak was 186 MiB. No answer is wrong.

**Cause.** A cached batch is a slice of its log entry, so a batch of 30 KB keeps 1 MB after the write cache has evicted the entry. The count of unsent bytes has only the slices' lengths.

**No fix was built.** These options were only reasoned about, and not measured:

| Option | Objection |
| --- | --- |
| Copy the rest of a response when its write blocks | A fast reader's write blocks too, whenever the response exceeds the send buffer. Consumers of the same batches would also stop sharing them. |
| Copy it after a write has taken 100 ms | It depends on a timer. |
| Copy it only if it keeps much more than its length | `Bytes` does not tell the size of its allocation. The entry's size would have to pass through the write cache, the read path and the encoder. |

The last one is the next to try.

**Test.** `tests/known_bugs/small_response_keeps_whole_requests.py` is an expected failure.
