# A topic that is added to a link lacks the outputs of copied offsets (open)

**Found by** a model-written tester: `added_topic_lacks_output_of_copied_offset`.

**Symptom.** A link had copied a group's offset 10. The group's output topic was added, and the source was lost before its first copy. After the failover the group was at 10, and the output was empty.
The report showed that topic as `not started`.

**Cause.** `create_link` adds the topic, and leaves the offsets that were copied without it.

**Fix to try.** Offsets cannot be moved back to a known point. So a forced cut-over should name or refuse the topics that have had no complete round of `follow_groups`. It was not built.
