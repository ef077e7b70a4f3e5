# `consume --json` printed text as Base64

**Found by** a model-written tester, with `consume_json_prints_text_as_base64.py`.

**Symptom.** UTF-8 with over 3,276 control characters was `{"base64": ...}`, against the manual and release 0.4. So it was in `fork diff --json`.

**Cause.** The bound on escapes, which protects a node's memory, is in the serializer of `Blob`. The command shares it, and gains nothing from it.

**Fix.** The command serializes inside `allow_long_escapes`.

**Test.** `test_json_has_all_text_as_strings`.

**Cost.** None.
