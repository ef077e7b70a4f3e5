# An agent's members kept each other in the unresolved scope

**Found by** a model that read the selection of scopes. It was shown in a test of the coordinator, not on real processes.

**Symptom.** Two classic members of an agent subscribed to a missing name. Once that was created, the first to join again got a member ID of the unresolved scope, which is assigned nothing.

**Cause.** In an agent's namespace every scope counted as a consumer of the names that its members subscribe to, so the member followed the other one.

**Fix.** A subscription with an existing name never selects the unresolved scope.

**Test.** `members_of_an_agent_leave_the_unresolved_scope_once_their_name_exists`.

**Cost.** None.
