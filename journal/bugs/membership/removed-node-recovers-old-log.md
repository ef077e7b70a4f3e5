# A forced recovery still continues from an outdated node

**Found by** the independent test of [the refusal on a node that lacks a member](returning-node-ignores-new-member.md), which covers neither case.

**Symptom.** Node 4 replaced node 3 while that was down. Nodes 1 and 2 failed, and node 3 returned. `cluster recover` on it kept none of 3 acknowledged records, although node 4 ran with all.
A returning node that was still a member did the same if the command followed its start at once.

**Cause.** `check_no_later_member` needs an offer from the later member. That makes none to a removed node, and waits 2 s for each silent member before it contacts the next.

**Fix.** None was attempted for these cases. Not tried: a minimum uptime before a recovery, and offers to removed nodes.

**Test.** The expected failure `removed_node_recovers_old_log`.
