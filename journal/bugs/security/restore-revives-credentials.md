# A restore revived revoked credentials

**Found by** the audit of 0.4.0, by reading.

**Symptom.** A password, grant, share or branch that was revoked after a backup worked again in the restored cluster.

**Cause.** The backup has the catalog of its time, and the old cluster can be gone, so nothing shows the later revocations.

**Fix.** The plan of a cluster with authentication revokes everything. `restore node` erases the users' password hashes in each node's map, so no node accepts one before the controller leads.
`RecordRestore` does the same in the catalog, and revokes shares and branches as [a forced recovery](recovery-revives-credentials.md) does. A user keeps its ID, forks and groups, and its grants work only after an
administrator has set its password. `--keep-credentials` is for an operator who knows that nothing was revoked. A cluster without authentication keeps all, since anyone can act as its administrator.

**Test.** `test_restore_revokes_credentials_and_shares`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_restore_revokes_credentials_and_shares` with release 0.4.

**Cost.** After a restore, services wait until `admin` has set their passwords. A tagged field in the plan, the map and the command, with protocol 7, which every restored cluster has.
