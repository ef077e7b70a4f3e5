# The restore of a backup from before authentication revives a dropped user

**Found by** a model-written tester. Release 0.4 has it too, since it revokes nothing.

**Symptom.** A service was created in a cluster without authentication, which was then backed up. Authentication was turned on, and the service was dropped. In the restored cluster, which required authentication, it read its topic.

**Cause.** `restore plan` revokes credentials only if the backup has the file `authentication-required`. It does not know the settings of the restored nodes.

**Open.** No fix was built. The plan would need to know whether the backup has users, and the manifests do not record that.

**Test.** The script `restore_of_open_backup_revives_user` is an expected failure.
