# Dropped records outlived their deadline, and a restore revived credentials

**Found by** the audit of 0.4.0, by reading. Both are fixed, and have their own entries: [orphaned blobs](orphaned-blobs-outlive-erasure.md) and [restored credentials](restore-revives-credentials.md).
