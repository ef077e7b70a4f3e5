# `produce` stored UTF-16 input garbled

**Found by** a review of the tools.

**Symptom.** Two lines became three records with zero bytes in them, with status 0.

**Cause.** Lines were split at the byte 0x0A, and only the byte order mark of UTF-8 was known.

**Fix.** Input that starts with a UTF-16 mark is refused, with the command that converts it.

**Rejected.** Decoding it. Records are bytes, and binary input with that start would be changed silently.

**Tests.** `pytest::test_produce_refuses_utf16`.

**Cost.** Binary input that starts with those two bytes is refused too.
