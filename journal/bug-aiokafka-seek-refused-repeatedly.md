# aiokafka's valid seek is refused seven more times

**Found by** the independent test of [the fix for kafkajs](bug-kafkajs-repeats-refused-position.md), which caused it.

**Symptom.** After the refusal of its old position, an aiokafka consumer sought the same offset of the new log. 9 of 16 consumers were refused again.

**Cause.** aiokafka sends Fetch 11 too, so a connection whose Metadata went to another node looks like kafkajs's.

**Fix.** None was attempted. Not tried: exempting connections that began with ApiVersions 0.

**Test.** The expected failure `aiokafka_seek_refused_repeatedly`.
