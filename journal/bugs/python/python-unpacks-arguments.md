# Python: an argument was unpacked as a sequence

**Found by** a model-written tester.

**Symptom.** `search_records(key=bytearray(b"A"))` found nothing, and `key=[]` returned every record. Likewise, `list_forks(topic=[])` listed all forks, and `headers=["id"]` meant the header `i` with the value `d`, also in an append.

**Cause.** `urlencode(doseq=True)` repeats a parameter for each element of any sequence. A header's pair was unpacked without a check.

**Fix.** Only the header filters are repeated. A `bytearray` or `memoryview` counts as its bytes. Another collection, or a text instead of a header's pair, raises `InvalidArgumentError`.

**Correction.** The first fix dropped `doseq`, so a member of a `(str, Enum)` was sent as `Region.EUROPE`, and a search missed its key. A model-written tester found that.

**Test.** `pytest::test_search_takes_the_text_of_an_enum_key`, `pytest::test_search_takes_any_bytes_like_key_as_one_value`, `pytest::test_argument_of_another_shape_is_refused_instead_of_unpacked`.

**Open: a regression of this fix.** A model-written tester showed that `search_records` finds nothing for a key that is a member of a `(str, Enum)` class, and refuses such a `partitioner` (2 of 2 runs).
By the code, `list_forks(topic=)` is affected too. Without `doseq`, `urlencode` sends `str(value)`, which is the member's name. The script `python_search_misses_enum_key` is an expected failure.
With `urlencode(pairs, doseq=True)`, it passed on a copy of the package. The tester judged the regression slightly worse than the fixed bug, since its argument is valid and worked before.
The fix stays only because the code of release 0.5 was final by then.
