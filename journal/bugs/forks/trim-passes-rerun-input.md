# A trim during its creation made a rerun skip input

**Found by** reading, and then reproduced in the simulator.

**Symptom.** A rerun's topic in which no copied group had an offset started after the branch point, without an error.

**Cause.** The node checked that the topic still had the branch point's offsets. The catalog then raised the fork's start to that of a later trim, since it refused only copied offsets.

**Fix.** The command has the branch point's offsets of those topics, and the catalog refuses them like copied ones. This needs protocol version 7.

**Test.** `rerun_has_its_input_without_a_copied_offset_or_is_refused`.

**Cost.** One offset in the command for each partition of such a topic. Not measured.
