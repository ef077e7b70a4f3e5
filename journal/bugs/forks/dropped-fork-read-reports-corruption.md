# A read of a fork that was being dropped reported corruption

**Found by** the independent test of suspected bugs.

**Symptom.** A disk read took 10 s, in which the only fork that held its records was dropped. The answer was "segment
corruption", on an intact disk.

**Cause.** Freeing a chunk punches a hole under a read that was planned earlier, which then fails its checksum.

**Fix.** After a failed read of a chunk or manifest, the reader asks the shard whether it still has it. If not, the client gets a
retriable error instead. The first fix left out searches and lookups by time, and an object that was deleted during a read still counted in
`forklog_object_damaged_reads_total`. The second left out manifests, so the query is now in `read_verified`, which every read of an object uses.

**Test.** `a_read_of_a_manifest_that_outlasts_its_topic_reports_no_damage`,
`a_search_and_a_lookup_by_time_that_outlast_their_topic_report_no_damage`, and `test_read_that_outlasts_its_records_reports_no_damage`, which delays the store instead of the disk. A simulator
scenario with a Kafka fetch passed without the fix too, and was discarded.

**Cost.** No format or protocol change. One query of the shard for each failed read of a chunk or manifest.
