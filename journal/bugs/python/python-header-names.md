# Python: two shapes of header name gave a wrong search result and a `SystemError`

**Found by** the independent test of forks.

**Symptom.** A search for the name `a=b` returned the record with the name `a`. One name that is not UTF-8 ended every replay.

**Cause.** A filter's name ends at its first `=`. confluent-kafka decodes names strictly.

**Fix.** The package evaluates such a condition itself. It reads such a record over HTTP, and replaces the invalid bytes as a
search does.

**Tests.** `pytest::test_search_finds_a_header_whose_name_has_an_equals_sign`,
`pytest::test_replay_replaces_invalid_bytes_in_a_header_name`.

**Cost.** One HTTP request for each record with such a name.
