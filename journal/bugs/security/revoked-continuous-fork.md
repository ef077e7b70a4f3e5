# A revoked reader got its continuous fork back when the source was dropped

**Found by** the independent stress test.

**Symptom.** After an unshare or a withdrawn grant, the fork was refused. Once the source was dropped, it returned the records
from after the revocation. Through a dropped view it went on receiving a fork that had never been shared.

**Cause.** A source that was not found counted as permitted, and a fork had no entry for a parent of its own owner.

**Fix.** A deleted topic is checked by its name. When a fork is dropped, the catalog settles each follower while the shares are
still known: a reader without access is marked as revoked for good, and any other now depends on the nearest ancestor that the
dropped fork followed. A node that finds a source missing reads the follower's descriptor from the controller, since its leased
copy can predate the drop.

**Rejected.** Refusing every follower of a dropped fork, which breaks the promise that a drop leaves children whole. Revoking the
followers' leases before the drop, which an expiry does not do.

The first version replaced a revoked mark when an intermediate fork was dropped, which the independent test of this fix showed.

**Tests.** `scenarios::drop_of_its_source_does_not_reopen_a_continuous_fork`.

**Cost.** Apply changes at protocol 5. One index entry for each followed source, and a copy of each follower's descriptor at such
a drop. Forks whose source was dropped before the upgrade keep the old rule, since its shares are gone.
