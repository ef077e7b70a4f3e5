# MCP answered a search for a list of keys with no records

**Found by** the independent test of the tools.

**Symptom.** `search_records` with `"key": ["SHP-1", "SHP-2"]` succeeded without a record, although both keys existed.

**Cause.** A key can be any JSON, which is stored as its text. The search looked for one key that is the array's text.

**Fix.** A search refuses an array as its key, and says how to search for each element or for a stored array. The tool's schema never offered arrays.
The first version refused one as a header's value too, but an existing test searches for such a header, which is a plausible use.

**Test.** `pytest::test_search_refuses_a_list_of_keys`.

**Cost.** A search for a key that is a JSON array must pass its text.
