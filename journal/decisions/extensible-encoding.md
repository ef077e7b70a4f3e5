# Variant numbers and tagged fields

postcard encodes by position. So each new field of release 0.3 became a variant (`Append`, `Produce`, `ProduceKeepingFirstRecord`),
a `serde(skip)` field that a second request carried, or a trailing field whose decode errors were ignored. Two branches that each
appended a variant also claimed the same index. The bytes of three releases must still decode, and a node must write exactly the
bytes of 0.3 until the cluster is upgraded.

| Option | Result |
| --- | --- |
| prost | Every type would exist twice, with conversions, since the postcard types must stay. Not built. |
| Fields after the end of a message | No use for nested values, such as a topic in the map, and a shard command is followed by its batches. Not built. |
| A table of fields by byte position, before the message | It needs a stateful serializer as well as a deserializer. Not built. |
| The marker `80 00`, an overlong varint | Built first. postcard reads it as 0, so with a planted missing gate, a node of 0.3 reported no error and the upgrade test passed. |
| A marker that postcard refuses (chosen) | Ten bytes `ff`, for each field that is present. A default value takes no bytes, so old data is valid new data, and digests of values stay the same. postcard still serializes. serde cannot look ahead, so decoding needs a deserializer of about 250 lines. |

The marker is ambiguous before raw bytes, and between a struct and its first field if both use one tag. Both depend only on the
types, so a debug build panics at the first decode. An unknown tag is an error: a replica that skipped a field would diverge.

Nothing in the types ties a field to its feature gate. Only the rolling upgrade test, with the old binary, finds a missing gate.

## Cost

A standalone release build timed a type with the shape of a produce command of one item, on a busy host. Each figure is the fastest of
300 rounds of 5,000 calls, in nanoseconds, for three alternating runs. The CPU time of a whole node was not measured, and the marker had two bytes.

| | serde's derive and postcard | `wire_format` |
| --- | --- | --- |
| Decode | 161, 156, 149 | 150, 147, 140 |
| Encode | 64, 64, 64 | 64, 62, 64 |
