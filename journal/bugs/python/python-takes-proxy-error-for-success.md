# A proxy's error counted as a success

**Found by** a model-written tester, with `python_append_ignores_proxy_error.py`.

**Symptom.** `append_records` returned normally after a gateway's 502 with a JSON body, or after a 308. Nothing was stored. A drop did the same.

**Cause.** Any JSON body without `error` was returned as the result, for the sake of a promotion's report, and so was every status below 400.

**Fix.** Only 2xx is a success, besides a report in the response to a promotion. Any other response from 500, and 429, is retried.

**Test.** `test_response_of_a_proxy_is_no_success`.

**Cost.** None.
