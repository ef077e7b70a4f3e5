# A forced recovery dropped whole forks that it could not verify

**Found by** the developer of the [earlier fix](recovery-drops-intact-forks.md), as its two remaining cases.

**Symptom.** `cluster recover` dropped a fork although the survivor had all of its records:

1. The fork's continuous ancestor had lost own records, and its point was past an earlier stop of the topic's other forks. A script showed it on five processes.
2. Its creation committed between the survivor's check and the rewind. Only a test of the catalog showed it.

**Cause.** Past a stop, a continuous fork's offsets are its own records, so the check needs the stop of the fork's follower. A severed prefix
omits a follower without own records, and the check took the topic's earliest stop instead. In the second case the catalog judged by bounds.

**Fix.** The catalog knows each fork's ancestor at depth 1, and adds it to the prefixes that the survivor checks. The descriptor gives it up to
depth 2 and for a fork that follows the topic. For other forks the checkpoint stores it.
The catalog refuses a rewind that would judge an unchecked fork by bounds, and the command checks that fork and proposes again.

Rejected, not measured: looking the follower up among live ancestors, which can have been dropped; and keeping it in the prefix, which would
pin its later records and leave old descriptors ambiguous.

A fork of depth 3 or more from before protocol 5 can lack the ancestor, and so can its descendants. The earliest stop still applies to them,
if the survivor lacks records from before that upgrade.

**Test.** `recovery_applies_only_the_stop_of_the_follower_of_a_fork` and `rewind_is_refused_until_the_survivor_has_checked_a_new_fork` in
`forklog-core`; both fail without the fix. The unchanged script kept its fork in 3 of 3 runs. No test runs the command's second proposal.

**Cost.** From protocol 5, one checkpoint entry for each such fork of depth 3 or more. Each fork takes 16 more bytes of the controller's memory.
