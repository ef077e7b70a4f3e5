# Dropped records can outlive their deadline (open)

**Found by** the audit of 0.4.0, by reading. No test shows it, and no fix was built. The audit's other gap was that [a restore revived credentials](restore-revives-credentials.md).

| Symptom | Cause | Fix to try |
| --- | --- | --- |
| Dropped records stay for over 10 minutes in a blob file after a crash or a repair | Such a file is deleted only with its last live record | Rewrite it at the deadline |
