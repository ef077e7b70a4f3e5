# A node on an old disk still accepted a dropped user

**Found by** a model-written tester, with `dropped_admin_recovers_old_disk.py` and `one_node_copy_authorizes_dropped_user.py`. The audit of 0.4.0 had noted that
[the earlier fix](old-disk-undoes-revocation.md) lacked a test of logins.

**Symptom.** A dropped administrator got the status and the metrics, passed SASL logins, and ran `cluster recover`, after which it read records.
On a copy from the cluster's one-node period, a dropped user also got Metadata.

**Cause.** The lease was checked for each kind of request, and the requests that must work without peers skipped it. On the one-node copy, the node
was a majority of its stored map, and granted the lease to itself.

**Fix.** The login itself needs the lease, for every user but the `admin` of the node's settings, which the map does not store and a recovery needs.
A node that is a quorum of its stored map alone grants no lease until the controller has confirmed that map. Its own controller does not lead from a copied disk.

**Tests.** `test_old_disk_alone_serves_no_dropped_user`, for both copies.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_old_disk_alone_serves_no_dropped_user` with release 0.4.

**Cost.** A node that restarts without its peers shows its status and metrics only to `admin`, and so does a replay node without a lease. A one-node cluster
answers Metadata only once its controller leads. Not measured.
