# Intact manifests were reported as corrupt

**Found by** four independent tests: of the object store, of histories, of replay nodes and of the operator's tools.

**Symptom.** A consumer read a fork of folded history. Its records were right, but the node logged "the object KEY is
corrupt" for intact manifests, and counted them in `forklog_object_damaged_reads_total`.

**Cause.** The broker's read-ahead (`load_blocks`) opened each piece of a plan as a chunk, and so decoded a manifest as
a chunk's header.

**Fix.** It expands manifests, as the read that follows does.

**Test.** `read_ahead_of_a_fork_reports_no_manifest_as_corrupt`.

**Cost.** No format or protocol change. Folded history now gets read-ahead of blocks; the effect was not measured.
