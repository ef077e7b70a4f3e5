# A repeated `restore plan` gave a second restore the first UID

**Symptom.** The manual's command succeeded for a drill and again for a later restore, and printed the same UID as new. On the same machines, `restore node` kept asking for a new plan.

**Cause.** The command kept an existing plan for the same backup, and cannot see the uses of its copies.

**Fix.** It refuses an existing plan. A plan is written atomically, so an interrupted command still can be repeated.

**Tests.** `pytest::test_commands_overwrite_nothing_and_use_a_plan_once`.

**Cost.** A script that resumes a restore must skip this step if the file exists.
