# A promotion by `admin` ran after its retry failed on a new password hash

**Found by** the [fix for other users](late-promotion-after-refusal.md), as its remainder.

**Symptom.** During the documented change of `admin_password_hash`, a retry got 401 from a restarted node. The delayed attempt then reached a node with the old hash, and its records entered the topic.

**Cause.** The catalog has no version of that credential, so the failed login neither fenced the attempts that had started nor stopped later ones.

**Fix.** Before a node finally refuses `admin`, the catalog's request history must hold the digest of that node's hash. The event's index serves as the user's version, so the node fences the attempts that started before it.
After its start, an attempt reads the event. If that has another digest, or is newer than the connection's last response, the attempt gets the retriable error of a late request.
It first resets another digest to 0, so a sender that still waits passes, and the next failed login writes a new event. Repeated failures under one hash write nothing.

| Alternative, not built | Defect |
| --- | --- |
| Fence the attempts that started under another hash, and record nothing | An attempt that is delayed before its start still runs. |
| Make the refusal retriable until all members report the same hash | A mistyped password has no final error while any node is down. |
| Write an event for each failed login | Anyone could fill the catalog's log, and keep the administrator's promotions from finishing. |
| Replace another digest with the attempt's own | Nodes with two hashes of one password would refuse a rotating client in turn, for ever. |

**Tests.** `test_promotion_does_not_run_after_its_retry_failed_on_a_new_hash`, whose delayed attempt got 200 without the fix, and for the fence
`failed_admin_login_revokes_only_the_promotions_that_started_before_its_event`.

**Cost.** One query of the controller for each promotion and each failed login of `admin`; not measured. That failure is retriable without the controller, or while a shard to be fenced has no leader, as for other users.
The first failure under a hash interrupts the administrator's promotions in progress. The query and the history's subject are new in protocol 5.
