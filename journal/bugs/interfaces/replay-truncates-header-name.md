# Python: a replay cuts a header's name at U+0000

**Found by** the independent test of the clients. Release 0.2 has it too.

**Symptom.** After an HTTP append with such a name, `replay_records` returned only its first part, and `search_records` all of it.

**Cause.** The name is valid UTF-8, so [the append's check](binary-header-name.md) accepts it. librdkafka returns a name as a C string, and the package cannot see the cut.

**Fix.** None was attempted. HTTP and MCP could refuse the name, but a Produce request could still store it.

**Test.** The expected failure `replay_truncates_header_name`.
