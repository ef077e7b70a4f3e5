# A forced controller served before its recovery command

**Found by** the independent test of the operator's tools.

**Symptom.** A fork that was created during `cluster recover` got a lost fork's ID, and showed its private records. After a crash in that window, the repeated
command withdrew no share and revoked no credential.

**Cause.** The survivor was made the only voter first, and `RecoverController` was committed up to 2 s later. The repetition inferred the first step from a version that the controller had recorded meanwhile.

**Fix.** One WAL record holds the new configuration and the command, which is therefore applied before the controller serves (`ForceController`).

**Tests.** `scenarios::fork_that_is_created_during_a_recovery_gets_no_id_of_a_lost_entry`, `scenarios::recovery_that_a_crash_interrupts_still_withdraws_the_shares`.

**Cost.** Two requests of protocol 5; below it the window remains.
