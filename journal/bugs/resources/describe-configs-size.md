# DescribeConfigs of a wide fork took gigabytes, or got no answer

**Found by** the independent stress test, and the independent test of forks.

**Symptom.** One request of 48 KB that named a fork 2,000 times got 589 MB. For a fork of 5,000 partitions, librdkafka's connection
closed without an answer.

**Cause.** The call reserved 512 bytes for each resource, and nothing bounded the response. Before version 4 a value has at most 32,767
bytes, so the response could not be encoded.

**Fix.** After 16 MiB of values the remaining resources get `INVALID_REQUEST`. An agent's response of over 128 KiB is built again under
a reservation. A list that the version cannot carry is split into `NAME.0`, `NAME.1` and so on. A request that names it gets `INVALID_REQUEST`, with the alternatives.

**Rejected.** A cut or null `fork.offsets` would be a wrong answer. The first fix refused every such description, so librdkafka, which sends neither version 4 nor config names, could read no config of the fork.

**Tests.** `test_descriptions_of_a_wide_fork`, `test_librdkafka_gets_long_configs_in_parts`.

**Cost.** A librdkafka program must join the parts.
