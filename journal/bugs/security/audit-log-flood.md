# One agent pushed the others' events out of the audit log

**Found by** the review of [quotas](../../decisions/branches-and-quotas.md).

**Symptom.** About 100,000 fork creations, which the default quota allows in a minute, removed all earlier fork and branch events.

**Cause.** All owners shared one ring.

**Fix.** An owner's events beyond 256 KiB an hour go to a ring of their own, which the heavy owners share. A branch's events and expirations count for the owner.

**Rejected.** A ring for each owner: 10,000 users would each get less than a page. It was not built.

**Test.** `core::one_owner_does_not_push_the_events_of_another_out_of_the_audit_log`.

**Cost.** Apply and the checkpoint change at protocol 5, and the catalog takes up to 8 MiB more. One agent still displaces another's events beyond its share.
