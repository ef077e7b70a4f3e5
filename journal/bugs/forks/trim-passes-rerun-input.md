# A trim during its creation made a rerun skip input

**Found by** reading, and then reproduced in the simulator.

**Symptom.** A rerun's topic in which no copied group had an offset started after the branch point, without an error.

**Cause.** The node checked that the topic still had the branch point's offsets. The catalog then raised the fork's start to that of a later trim, since it refused only copied offsets.

**Fix.** The command has the branch point's offsets of those topics, and the catalog refuses them like copied ones. This needs protocol version 7.

At first these offsets had the 1 MiB limit of copied ones, so a rerun with over 100,000 such partitions could be refused with a message about groups. A model-written tester
saw that in the code. The catalog does not store them, so they now have no limit.

**Tests.** `rerun_has_its_input_without_a_copied_offset_or_is_refused` and `unread_inputs_can_exceed_the_limit_of_copied_offsets`.

**Cost.** One offset in the command for each partition of such a topic. Not measured.
