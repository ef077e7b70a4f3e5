# `get_diff` of the Python package 0.4 failed on an upgraded node

**Found by** a model-written tester: `python_0_4_diff_fails`. A regression of [a renaming](../interfaces/descriptions-count-offsets.md).

**Symptom.** It raised `TypeError` from the first restarted node on, also at protocol version 6.

**Cause.** Only the command's own protocol kept the former names of the counts, and the package uses HTTP.

**Fix.** All JSON has both names: HTTP, MCP, the command's protocol and `--json`. The current package has the former names as deprecated properties.

**Test.** `test_counts_of_offsets_have_their_name_and_that_of_release_0_4`.

**Cost.** Each count is sent twice.
