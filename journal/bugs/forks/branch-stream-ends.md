# An HTTP stream with a branch's token ended without the controller

**Found by** the independent test of the clients.

**Symptom.** With two of three nodes paused for 6 s, such streams ended with `unavailable`. Those with a user's token went on.

**Cause.** A stream checks its token before each page, outside its 30 s of retries, and a branch's token takes the controller.

**Fix.** The check is part of the retried attempt. A revoked token still ends the stream at once.

**Test.** `pytest::test_stream_of_a_branch_outlasts_the_controller`.

**Cost.** None.
