# A retry whose body stalled got a final error

**Found by** a model-written tester: `stalled_body_gets_final_error.py`.

**Symptom.** After a stall of 20 s, the retry of a stored append got 400, "a retry fails again".

**Cause.** A timeout and a failed read were invalid arguments, and the whole body had one deadline.

**Fix.** Both are 503, also on routes that take no body. The deadline restarts after each 64 KiB. It does not after each byte, since a body holds reserved memory.

**Test.** `body_times_out_only_without_progress_and_retriably`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `body_times_out_only_without_progress_and_retriably` with the fix disabled.

**Cost.** A slow client can hold its reservation for 20 s for each 64 KiB.
