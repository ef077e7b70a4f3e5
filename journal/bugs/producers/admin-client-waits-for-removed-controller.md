# A librdkafka admin client still waited for a removed controller

**Found by** the independent check of 0.4.0: after [the first fix](../../decisions/client-failover.md#an-admin-client), 1 of 24 clients timed out after `cluster remove`.

**Symptom.** Of 120 idle admin clients, 17 failed with "Timed out waiting for controller". Each of them was among the 24 that had listed groups.

**Cause.** A listing connects to all nodes at once, and the client sends Metadata on only one of those connections. A node closed only a connection on which it had named the lost controller, and the client
opens no new one while another is up.

**Fix.** All nodes name the same controller to a client, so a node also computes it at a connection's first administration request.

That first left out a connection that had carried only ListOffsets, OffsetFetch or OffsetCommit, since it can be a consumer's. It now counts too: a consumer only reconnects.
`test_librdkafka_connection_that_has_only_read_offsets_ends_with_its_controller` shows it.

**What remains.** If the controller is silent, the client's connection to it stays up, and the client sends its next request there: `admin_waits_for_silent_controller`.
**Proof offered:** an idle client whose only connection is to that node sends no live node anything before its timeout, and a server cannot open a connection to a client.

**Test.** `test_librdkafka_admin_client_leaves_a_controller_that_has_stopped`, which now also has clients that list groups. Of the 120 clients, 2 still failed, for the reason below.

**Cost.** Those connections are closed once when that node leaves. A client that has then lost a connection to every node starts again from `bootstrap.servers`. If that names only the lost node, it
waits for that node, instead of recovering at its refresh after 5 minutes.
