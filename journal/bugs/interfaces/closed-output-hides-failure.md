# A refused `fork promote` exited with 0 behind `head`

**Found by** the independent test of the interfaces.

**Symptom.** With a long report and a closed pipe, it promoted nothing, printed no error and succeeded. `cluster status --check`
and `cluster drain` had the same path.

**Cause.** Every write to a closed pipe ended the command with success, before it had looked at its outcome.

**Fix.** Only `consume`, `audit` and `completions` end at a closed pipe. The others drop the text, finish, and report their
outcome.

**Tests.** `pytest::test_closed_output_does_not_hide_a_refused_promotion`.

**Cost.** None.
