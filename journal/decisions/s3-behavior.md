# Matching S3's behavior

A review of the source found four places where forklog's use of `object_store` 0.14.3 did not match S3. Nothing was run against S3 itself.

| Problem | Fix | Alternatives, none measured |
| --- | --- | --- |
| `503 SlowDown` was an ordinary failure. Each object was tried on three replicas every second, and each failed round halved the object size, down to 1/64. So a limit on requests multiplied them. | The first 503 or 429 ends the round. The size stays, and the delay doubles to 16 s, with jitter. | A rate limiter for the node: S3 limits prefixes, and each shard has its own. |
| Every upload was downloaded again, which was a third of a node's inbound bytes. | The request has `x-amz-checksum-sha256`. A server that has compared it repeats it in the response, and only other uploads are read back. | CRC-64/NVME is newer, and the signature computes the SHA-256 anyway. A probe at startup with a wrong checksum would not cover a gateway that is replaced later. |
| `claim-objects` wrote `owner` unconditionally, so its delayed write could undo a later claim or move. In a directory, no replacement was atomic. | A takeover replaces exactly the bytes that it has read, unless they hold a later generation. A directory's replacement holds `flock` on the old file. | One file for each generation needs no lock, but 0.3 could not read it. |
| The crate ended a request after 30 s, although a 24 MiB upload is allowed 35 s. | Its limit is 10 minutes, so only forklog's timeouts apply. | |

A node that is paused while it holds the lock stops all claims in that directory until it runs again or ends. Without the lock it would overwrite them.

**Left.** Within five minutes of a token's expiry, the crate fails a request whose refresh fails, although the token is valid. It does not expose the expiry.
