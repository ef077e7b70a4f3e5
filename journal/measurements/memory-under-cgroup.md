# The memory scripts under a cgroup limit

Each node ran in its own cgroup (version 1), limited to 125% of `memory_limit_mb`, with its data on disk. The program's pages were charged to another cgroup.
The build was optimized, of `1b4ecaef`, or of `de634e1a` for `wide_shard_exhausts_memory`. Each figure is the resident peak of the largest node in one run, on a host with 32 cores and a load of 80 to 210.
**No node was killed** in these runs. Without [its fix](../bugs/resources/wide-fetches-exceed-memory.md), `wide_fetches_exceed_memory` was.

| Script | Limit, MiB | Peak | Larger run | Peak | Outcome of the larger run |
| --- | --- | --- | --- | --- | --- |
| `collector_exhausts_memory` | 512 | 157 | 80 dropped forks instead of 8 | 247 | Works |
| `shard_caches_exceed_memory` | 512 | 185 | 200 chains instead of 20 | 443 | A fork was refused for memory, so the consumers never started |
| `forks_beside_transactions_exceed_memory` | 1,024 | 311 | 2,000 creations instead of 200 | 361 | All succeed in 4.5 s; the slowest append took 0.14 s |
| `transaction_listings_exceed_memory` | 256 | 182 | 2,000 listings instead of 200 | 218 | All succeed, but the last after about 3 minutes: they wait in turn, and none is refused. A timeout on the listing lock changed nothing, and was removed |
| `compressed_batches_exceed_memory` | 256 | 257 | 120 reads instead of 12 | 282 | Each is answered, or gets a retriable error |
| The same with `--produce` | 256 | 213 | 120 appends | 224 | The same |
| `json_escapes_exceed_memory` | 256 | 257 | 10 reads at once instead of 1 | 280 | All succeed; the whole run took 15 s |
| `agent_transactions_exceed_memory` | 256 | 275 | 1,280 clients instead of 128 | 275 | A node closed a connection, which the script does not expect; the cause was not traced |
| `wide_shard_exhausts_memory` | 256 | 243 | 100,000 partitions instead of 36,000 | 285 | Works, and ends at 242 MiB. A topic of 360,000 is refused at once |

Peaks above the limit are at most 11% above it, which is less than the program's pages.

## Further runs, without a cgroup

These single runs compare only the resident peak with the limit. The build was optimized, and the host had a load of about 200.

| Script | Limit, MiB | Larger run | Peak | Outcome |
| --- | --- | --- | --- | --- |
| `query_expands_headers` | 1,024 | 200 million headers instead of 20 | 182 | The append is refused in 0.6 s |
| | 1,024 | 10 queries at once instead of 1 | 185 | All are refused, one after the other, the last after 7 s |
| `edits_decompress_batch_repeatedly` | 256 | 10,000 edits instead of 1,000 | | The fork is refused |
| | 256 | A batch of 100 MB instead of 10 | | The append is refused |
| | 256 | A batch of 60 MB | 194 | Works in 6.9 s of CPU time, against 1.1 s for 10 MB, and 0.6 s with one edit. That factor of 11 was not traced |
| | 256 | 10 queries at once instead of 1 | 98 | Nine succeed within 15 s, and one gets 429 |
| `agent_transactions_exceed_memory` | 256 | 1,280 clients instead of 128 | 299 | No client got an exception, and two thirds of the additions got a retriable error. The peak is 17% above the limit, and 7% below the cgroup's limit of the earlier run |
