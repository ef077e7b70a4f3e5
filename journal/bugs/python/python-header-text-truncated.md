# Python: a header's text was cut at U+0000

**Found by** the independent test of the clients. Release 0.2 has it too.

**Symptom.** A `str` value or a name was stored only up to that character, and the append was acknowledged.

**Cause.** confluent-kafka takes a header's `str` as a C string.

**Fix.** Values are passed as bytes. A name cannot be, so such a name raises `InvalidArgumentError`.

**Test.** `pytest::test_header_text_is_stored_whole_or_refused`.

**Cost.** That refusal.
