# `branch create` dropped a repeated `--offsets` of one topic

**Found by** the independent test of the clients.

**Symptom.** With `--offsets events=0:3 --offsets events=1:4`, partition 0 was forked at its end.

**Cause.** The later value replaced the earlier.

**Fix.** They are merged.

**Tests.** `pytest::test_repeated_offsets_of_one_topic_all_apply`.

**Cost.** None.
