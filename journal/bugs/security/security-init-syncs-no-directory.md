# A power loss after `security init` removed its files

**Found by** a model-written tester (`security_files_lost_after_power_loss.py`).

**Symptom.** On ext4, the last certificate was missing.

**Cause.** Each file was synced and renamed, but no directory was synced.

**Fix.** Each rename is followed by a sync of the file's ancestors.

**Tests.** `tests/security/test_durable_files.py`.

**Cost.** A few syncs for each file. Not measured.
