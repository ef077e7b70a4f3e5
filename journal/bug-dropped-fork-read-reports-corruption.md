# A read of a fork that was being dropped reported corruption

**Found by** the independent test of suspected bugs.

**Symptom.** A disk read took 10 s, in which the only fork that held its records was dropped. The answer was "segment
corruption", on an intact disk.

**Cause.** Freeing a chunk punches a hole under a read that was planned earlier, which then fails its checksum.

**Fix.** After a failed read of a chunk, the reader plans the read again. If the shard no longer has the record, the
client gets that error instead.

**Not covered.** Searches and lookups by time still return the chunk's error. An object that is deleted during a read
still counts in `forklog_object_damaged_reads_total`.

**Test.** `test_read_that_outlasts_its_records_reports_no_damage`, which delays the store instead of the disk. A simulator
scenario with a Kafka fetch passed without the fix too, and was discarded.

**Cost.** No format or protocol change. One query of the shard for each failed read of a chunk.
