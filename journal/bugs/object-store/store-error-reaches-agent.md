# The store's errors reached agents

**Found by** the independent test of the object store.

**Symptom.** While the store refused the node's credentials, an agent's HTTP read of an evicted record got the endpoint,
the bucket and the response body, in which S3 names the access key.

**Cause.** Only the cluster status filtered the text. A read passed it on.

**Fix.** `ObjectReader`, through which all reads for clients go, returns only the kind of the error, and logs the text
at most every 10 s for each traffic class.

**Test.** `test_failed_read_omits_the_response_of_the_store`.

**Cost.** No format or protocol change. Administrators too find the cause of a failed read only in the log.
