# A right password was called wrong during `user alter`

**Found by** the independent test of clients.

**Symptom.** About one in a hundred logins failed for good while the user's quota was altered.

**Cause.** Any change between the two SCRAM messages counted as a wrong credential, and so did a branch's owner that the node's map lacked.

**Fix.** The login continues with the current user if its password hash is the same, and otherwise gets a retriable error. The controller
confirms the end of a branch's owner.

**Test.** In `tests/security/test_access.py`, `test_login_survives_a_change_of_the_user`.

**Cost.** None.
