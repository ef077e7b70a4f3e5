# `consume --group` committed records that it had not printed

**Found by** a model-written tester, with `consume_commits_unprinted_records.py`.

**Symptom.** After SIGINT, the command had printed nothing, had committed the offset after ten records, and exited with 0.

**Cause.** It awaited a Metadata request between receiving an assignment's first records and printing them. A signal dropped that future, and closing the
consumer counted the received records as processed.

**Fix.** That request follows the printing. Nothing else is awaited between the two.

**Test.** `test_signal_commits_no_unprinted_record`.

**Cost.** None.
