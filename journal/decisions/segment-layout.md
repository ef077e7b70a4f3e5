# Segment layout

## Problem

One segment can hold a 64 MiB chunk or tens of thousands of 1 KB fork tails. Chunks die one by one,
no index may stay resident, and fork readers may share no lock with other readers.

## Options

Alternatives were reasoned about, not measured.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Placement | Align each chunk to 4 KiB: a 1 KB tail takes four times its size. | Pack all chunks, and punch only wholly dead pages. A live chunk keeps at most two partly dead pages. |
| Index | One index: a cold read of one tail loads megabytes. | A root in the first page and at most 129 groups. A cold read is three reads; with 100,000 chunks a test bounds them at 64 KiB in all. |
| Invalidation after repair | Remove cache entries: takes the fork side's locks. Send a message: waking a fork task takes its runtime's lock. | Blocks and groups are keyed by position and checksum, so they stay valid. Handles and roots are keyed by an atomic version. |
| Closing removed files | Track handles for each file. | Close all cached handles 1 s after use. A file in constant use is reopened once a second, and an idle store has no timer. |
| Transfer | Copy pages: a peer's damage in a shared page could overwrite a verified block. | Verify each extent, and write only verified bytes. |
