# Python: a header name that is not UTF-8 could crash the interpreter

**Found by** a run of the Python tests in another order.

**Symptom.** A segmentation fault when the headers of a replayed record were printed.

**Cause.** For such a name, confluent-kafka's `Message.headers()` returns a list with an incomplete tuple. The package relied on the `SystemError` that
CPython then raises, but CPython 3.11 omits that check once it has specialized the call, after a few records.

**Fix.** The call goes through `operator.methodcaller`, which is always checked.

**Test.** `pytest::test_replay_replaces_invalid_bytes_in_a_header_name`, which now replays 100 records.

**Cost.** Not measured.
