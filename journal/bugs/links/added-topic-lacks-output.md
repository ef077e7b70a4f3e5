# After a failover, an added topic lacked the outputs of copied offsets

**Found by** a model-written tester, in release 0.4.0: `added_topic_lacks_output_of_copied_offset.py`.

**Symptom.** A service's output topic was added to a link, and the source was lost before its first copy. The group continued after inputs whose outputs were missing.

**Cause.** Offsets wait for the topics that the link has when they are read. Those that were copied earlier stayed.

**Fix.** A failover is refused while a topic's first copy is incomplete and a group is past the start of an earlier topic. The error names both.
The operator moves back the groups that write to that topic, and names all in `--keep-offsets`.

**Rejected,** by reasoning: moving the groups to the start automatically. The link does not know which group writes where, so all would repeat their whole input.

**Test.** `test_failover_refuses_offsets_whose_outputs_an_added_topic_can_lack`. The script now ends at the refusal.

**Cost.** Such a failover takes a second command. So does one during a link's first copy, if a matching group has committed in the target.
