# Wrong answers that were seen, but not traced

None of these has a known cause or a script that repeats it on real processes. **No fix was attempted.**

- Under a reused name, the [independent check](../../testing/independent-check.md) once read 10 records twice.
- A node that was being removed denied a topic.

A [member's second reset](../reused-names/member-reset-twice.md) repeats records too. Whether it explains the first was not checked.

A scenario later showed one way to the second: a node that has just been removed gets no more maps, but still answered Metadata, and omitted a new topic.
The [map lease](../../decisions/map-freshness.md) ends that. Whether the original case had this cause is unknown. **Test:** `removed_node_omits_no_later_topic`.
