# `cluster drain --json` printed several JSON values

**Found by** the independent test of replay nodes.

**Symptom.** A JSON parser failed on its output.

**Cause.** Each step of the progress was printed as a value.

**Fix.** Only text output has steps. JSON output is the final object, or an array for several nodes.

**Tests.** `pytest::test_request_for_several_nodes_changes_all_or_none`.

**Cost.** A program that read the steps line by line gets only the last.
