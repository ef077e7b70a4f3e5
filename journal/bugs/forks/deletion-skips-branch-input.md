# A deletion during its creation made a branch skip input

**Symptom.** A pipeline deleted its input after each commit. A branch at the present started its group at offset 52, and had 49 outputs.

**Cause.** The copied offset was read before the fork points, but was then raised to the input's start, which a deletion had moved after the output's fork point was read.

**Fix.** The catalog refuses every branch with a copied offset below its topic's start. The proposer raises such offsets itself, and then reads all fork points again.

**Tests.** `pytest::test_branch_has_the_output_of_all_input_below_its_copied_offset`.

**Cost.** A second query of the fork points if a group lies below its topic's start. While deletions follow each other faster than one attempt, the creation fails after 5 s.
