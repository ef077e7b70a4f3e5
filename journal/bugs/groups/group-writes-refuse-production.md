# An agent's group requests got production's appends refused

**Found by** the independent stress test, and by reading the code.

**Symptom.** A static member with an assignment of 1 MB repeated its JoinGroup of 100 bytes on 16 connections, and 98% of production's appends were refused. Large
commits did the same at times. One request could also name 100,000 groups for the charge of one.

**Cause.** Group commands were proposed without the pacing and the backlog check of fork appends.

**Fix.** Each fork-class commit and membership write waits for admission by its real size. A scope has one such wait at most, and builds the command from its latest state only when
it is admitted. So commands keep their order, no queue grows, and writes that timers or leaves cause are covered too. The removal of a last member and deletions are exempt.
Commands up to 16 KiB have a higher backlog threshold, so that fork appends do not starve them. The disk and memory budgets of forks refuse none, since the group quota bounds this state.
Each further group of an agent's request is admitted as a request, 64 at a time.

**Tests.** `groups/tests/coordinator/admission.rs`.

**Cost.** One more call to the replication thread for each such write (not measured). Under overload, agents' rebalances wait, and their commits get a retriable error after 2 s.
