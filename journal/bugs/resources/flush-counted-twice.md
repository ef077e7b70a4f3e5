# A flush counted twice, and production was refused

**Found by** the simulator: `stream_of_severed_forks_leaves_space_for_a_topic_that_still_grows` failed in seed 2, once the probes of the
[send window](../replication/saturated-links.md) had shifted its schedule. The mistake is older.

**Symptom.** A node with a limit of 4 MiB refused appends for 44 ms. Its free space had fallen from 226,910 to 91,443 bytes with one append of 21,033.
Such dips, each of about one segment (105,165 bytes), occurred several times in the run, and this one met the low point before a deletion.

**Cause.** The lower bound of the directory's size was a scan of its files, plus the unsealed batches. Those came from the last measurement, up to 500 ms earlier.
If a segment was written in between, its batches counted both as a file and as unsealed. On a real node, the error can be as large as the unsealed part of the write cache.

**Fix.** The node counts the batches of the segments whose write has begun. After a scan, it subtracts those since the measurement from the unsealed ones.

**Rejected,** without a build. A statistic of the replication thread: it is a tick old, so the error would only be rarer.

**Remains.** Batches that are both appended and flushed between a measurement and a scan count twice until the next scan.
The scenario's disk still gets nearly full: the lowest free space in its ten runs is 141,701 bytes, and the reserve is 83,886.

**Test.** That scenario, unchanged. In seeds 0 to 2, the free space fell by over 100,000 bytes between two measurements 57 times before the fix, and 25 times after it.
The rest was not traced; a new WAL file and two appends have that size.

**Cost.** A sum over the batches of each segment. Not measured.
