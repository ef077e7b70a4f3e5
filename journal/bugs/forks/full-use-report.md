# One agent's wide subscription made another's fork expire

**Found by** the independent test of suspected bugs.

**Symptom.** While one group member subscribed to 33,000 missing names, another agent's fork expired under its heartbeats.

**Cause.** A node discarded the uses beyond 32,768 in a report, and still said that the report was complete. The controller also renewed
only the first 10,000 forks of a principal whose request was throttled.

**Fix.** A full report replaces the uses of each scope that has over 1,024 with one use of all the scope's forks. The controller scans the catalog
in pages for a use of more than 10,000 forks. Only stopping the clock would not do: a discarded use must still give a whole lease.

**Tests.** `scenarios::heartbeat_keeps_its_fork_although_another_member_fills_the_report`, and the unit tests of `logs/src/fork_uses.rs`.
No test covers a scan of more than one page.

**Cost.** Without authentication a client's scope is every fork, so such a client keeps all forks alive while it runs. That takes
`UsedForks::All` of protocol version 5; below it, the report stops the lease clock. Speed was not measured.
