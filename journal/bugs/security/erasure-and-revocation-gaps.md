# Dropped records can outlive their deadline, and a restore revives credentials (open)

**Found by** the audit of 0.4.0, by reading. No test shows either, and no fix was built.

| Symptom | Cause | Fix to try |
| --- | --- | --- |
| Dropped records stay for over 10 minutes in a blob file after a crash or a repair | Such a file is deleted only with its last live record | Rewrite it at the deadline |
| A credential that was revoked after a backup works in the restored cluster | The backup has the catalog of its time | Revoke all credentials in a restore, as a forced recovery does for branches |
