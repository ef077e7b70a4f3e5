# Small inputs took much memory or time

**Found by** a model-written tester.

| Script | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `compressed_batches_exceed_memory.py` | 12 reads of a batch of 3 KB took 900 MiB | Each fork thread decompressed 60 MB, and only scans reserved that | The codec lets one fork thread at a time go beyond 4 MiB | `crates/kafka/tests/large_batches.rs` |
| `edits_decompress_batch_repeatedly.py` | 1,000 omissions made a count take 21 s | Each piece of a plan decompressed its batch | A plan's pieces are cut in one pass, and count only their part of a cached batch. A creation reads ahead for the edits within 256 offsets. | The same, and `test_close_edits_share_their_reads` |
| `query_expands_headers.py` | `SELECT *` took 1.6 GB | Headers were encoded before any limit | They are measured first. An oversized field is not buffered, and fails only a query that reads it. | `oversized_fields_take_no_buffer_and_fail_only_their_readers` |
| `json_escapes_exceed_memory.py` | 60 MiB of zero bytes became 377 MB | JSON takes six bytes for a control character | Such text is sent in Base64 | `test_text_with_long_escapes_is_base64` |
| `query_outlives_time_limit.py` | A refused query kept its core | SQLite checks for a timeout only at jumps | The slow functions check too, and the reservation lasts as long as the engine | `time_limit_applies_between_the_calls_of_one_row` |

**Rejected.** A reservation at each of the dozen callers of the codec: several are synchronous, and the next caller would lack it.

**Cost.** A fork thread blocks while another decompresses a large batch, and decompresses its first 4 MiB twice. Production threads never wait. The lock is outside the memory budgets, and
a caller of `decode` keeps its copy after it. A cut copies a compressed batch's records once more. The count with 1,000 omissions took 1.2 s of CPU time in one run. Other speed was not measured.
