# A header name that was not UTF-8 stopped two clients

**Found by** the independent test of access and the object store. Release 0.2 has it too.

**Symptom.** After one HTTP append with the header key `{"base64": "/wA="}`, kafka-python and aiokafka read no later record of that partition.

**Cause.** The append stored any bytes as the name, which Kafka's format defines as a UTF-8 string.

**Fix.** HTTP and MCP appends refuse such a name. Produce is unchanged: it stores a client's batch as it was sent, so a client that encodes such a name itself can still store one.

**Test.** `pytest::test_header_name_that_is_not_utf8_is_refused`.

**Cost.** That refusal.
