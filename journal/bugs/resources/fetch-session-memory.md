# A fetch session kept every name that it was sent

**Found by** the independent stress test.

**Symptom.** 150 incremental fetches, each with 300 topics of 30,000 characters and no partition, held 1,552 MB on one connection.

**Cause.** The session copied each name, and was charged only for partitions.

**Fix.** It keeps no topic without a partition, and each topic is charged like a partition. Names that are too long to be valid
still get their partitions' errors, but more than 64 KiB of them close the connection.

**Test.** `test_fetch_session_with_many_long_names`.

**Cost.** None for valid names.
