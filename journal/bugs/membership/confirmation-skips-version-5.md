# `cluster confirm-disks` skipped nodes with `max_protocol_version=5`

**Found by** an independent review of the feature gates.

**Symptom.** After its data directories were copied, such a cluster stayed unavailable. The command failed with "the controller has no leader".

**Cause.** The command skipped each node that reports version 5, as one of release 0.3, which needs no confirmation.

**Fix.** It asks those nodes too, and omits from its result the ones that fail. Release 0.3 closes the connection on the unknown request, so that goes over the channel of fork work.

**Test.** `test_copied_disks_are_confirmed_at_protocol_version_5`.

**Cost.** Fork requests that are in flight to a node of release 0.3 fail with a retriable error.
