# Validating record batches

## Problem

A fork point or a timestamp lookup can fall inside any batch, long after it was acknowledged. If the
batch then turns out to be malformed, the fork is unreadable. So every produced batch is decompressed
and walked once, on the produce path, where the cost is paid for every byte of ingest.

## Options

1. **Check only the CRC.** Not measured. A CRC proves that the producer sent these bytes, not that
   they parse. Rejected.
2. **Decode with `kafka-protocol`.** It allocates a structure for each record, creates a codec context
   for each batch, and does not bound decompression.
3. **Walk the records in place,** after decompression into a per-thread buffer with a 64 MiB limit.

Microseconds for one batch of 200-byte JSON-like values, the range of three alternating runs of 5,000
calls, release build, one core of a shared machine:

| Codec | 1 record, option 2 | 1 record, option 3 | 100 records, option 2 | 100 records, option 3 |
| --- | --- | --- | --- | --- |
| none | 0.27 to 0.32 | 0.09 to 0.10 | 13.0 to 13.5 | 1.9 to 2.0 |
| gzip | 3.6 to 3.7 | 3.3 to 3.5 | 44.0 to 46.5 | 33.2 to 35.4 |
| snappy | 0.49 to 0.52 | 0.22 to 0.33 | 24.2 to 25.1 | 13.6 to 13.9 |
| lz4 | 1.4 to 1.5 | 0.19 to 0.23 | 19.6 to 19.8 | 7.4 to 8.1 |
| zstd | 19.0 to 20.3 | 2.4 to 2.6 | 51.7 to 51.8 | 23.3 to 24.0 |

## Choice

Option 3. `kafka-protocol`'s codec remains as the reference in the property tests.

- The zstd context is reused. The gzip decoder is not, which is why gzip gains least on small batches.
- LZ4 frames are parsed here, over `lz4_flex`'s block decoder, so that no buffer is allocated for a
  frame and a frame without an end mark is refused.
- Bytes after the end of a gzip, LZ4 or zstd stream are refused, so that what is validated does not
  depend on whether a consumer reads a second stream.
- Truncation copies the encoded records below the fork point unchanged and compresses them again. It
  checks the source's CRC first, or a flipped bit would be served under a valid new CRC.
