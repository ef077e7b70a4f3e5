# Failovers kept a dead member's session alive

**Found by** the independent test of suspected defects.

**Symptom.** With a session of 20 s and a restart of the coordinator every 12 s, a new member had no partition after 90 s.

**Cause.** Under the consumer protocol, each coordinator began every session again. The classic one stored the remaining time only once, when the rebalance began.

**Fix.** A classic rebalance stores the remaining sessions of silent members after each tenth of a session. Under the consumer protocol, other members' heartbeats store for how long a member has been
silent, in the same steps, and its own next heartbeat clears that. A member that is heard regularly causes no write, and keeps its whole session.

**Tests.** `repeated_failovers_do_not_extend_the_session_of_a_dead_classic_member`, `repeated_failovers_do_not_extend_the_session_of_a_dead_consumer`, and for live members the test after each.

**Cost.** About ten writes for each dead member's session. A new command and checkpoint key at protocol 5.
