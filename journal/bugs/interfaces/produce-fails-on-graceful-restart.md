# `produce` gave up at once on a graceful restart

**Found by** the independent test of the interfaces.

**Symptom.** On a link of 1 MB/s, a restart of the leader after 35 s ended the command without a retry.

**Cause.** `--timeout` limited a batch's age, which included its wait in the buffer of 64 MiB.

**Fix.** A batch expires only if its partition has also had no acknowledgement for that long.

**Tests.** `client::batch_that_has_waited_behind_others_is_still_retried`.

**Cost.** None.
