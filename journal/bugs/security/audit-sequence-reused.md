# A follower of the audit log missed events after a forced recovery

**Found by** the independent test of the operator's tools.

**Symptom.** An archiver had read four events that the controller's survivor lacked. It missed the first four events
after the recovery, and saw no gap.

**Cause.** The recovery advanced the catalog's index and IDs past the lost entries, but not the audit sequence.

**Fix.** `RecoverController` advances the sequence too.

**Test.** `tests/operations/test_forced_recovery.py`.

**Cost.** Protocol 5. The sequence has a gap after each recovery of the controller, also if no event was lost.
