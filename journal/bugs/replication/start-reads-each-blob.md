# A start with small blobs took 30 s

**Found by** the audit of 0.4.0: `slow_start_with_blobs`.

**Symptom.** With a `blob_min_batch_bytes` far below the default, a start took 10,046 reads for 10,000 batches in the WAL, against 45 without blobs. With 5 ms for a read, 5,000 batches took 31 s.

**Cause.** Recovery read each blob on its own.

**Fix.** `BlobReader` reads a replica's following blobs with the current one, up to 1 MiB, and across gaps of up to 256 KiB. The script's start then took 3.5 s.

**Test.** `adjacent_blobs_take_one_read`.

**Cost.** A start also reads the gaps, which hold other shards' blobs. Not measured.
