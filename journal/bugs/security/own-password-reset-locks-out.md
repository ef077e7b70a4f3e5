# Resetting one's own password lost the new credential

**Found by** the independent check of the access fixes. A regression of the wait for all nodes' confirmation of a revocation.

**Symptom.** With a node down, `forklog user reset-password` of the sender committed, and printed only "the user name or the password is wrong". With all nodes up, 5 of 66 resets did.

**Cause.** The response waits up to 2 s for the other nodes, and a changed user's connections are closed within 250 ms. The retry used the old password.

**Fix.** The periodic task does not close a connection on which an administrator has asked for its own new password. Its next request closes it, or the idle timeout.
A retry with the new password would be no fix, since it would change the user, and close its connection, again.

**What remains.** A response that a network fault or a crash loses still loses a generated password. `--password-stdin` avoids that.

**Test.** `pytest::test_reset_of_own_password_prints_the_credential_while_a_node_is_down`.

**Cost.** One small allocation for each connection; not measured.
