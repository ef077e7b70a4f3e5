# Python: an argument was unpacked as a sequence

**Found by** a model-written tester.

**Symptom.** `search_records(key=bytearray(b"A"))` found nothing, and `key=[]` returned every record. Likewise, `list_forks(topic=[])` listed all forks, and `headers=["id"]` meant the header `i` with the value `d`, also in an append.

**Cause.** `urlencode(doseq=True)` repeats a parameter for each element of any sequence. A header's pair was unpacked without a check.

**Fix.** Only the header filters are repeated. A `bytearray` or `memoryview` counts as its bytes. Another collection, or a text instead of a header's pair, raises `InvalidArgumentError`.

**Correction.** The first fix dropped `doseq`, so a member of a `(str, Enum)` was sent as `Region.EUROPE`, and a search missed its key. A model-written tester found that.

**Test.** `pytest::test_search_takes_the_text_of_an_enum_key`, `pytest::test_search_takes_any_bytes_like_key_as_one_value`, `pytest::test_argument_of_another_shape_is_refused_instead_of_unpacked`.
