# A member never noticed its recreated fork

**Found by** the second independent test of stock clients.

**Symptom.** Two users had one group ID, each on a dropped fork. One created the fork again, and its kafka-python consumer got no partition and no error.

**Cause.** All members without an existing name share one scope. Only its leader watches the metadata, and it cannot see another user's fork.

**Fix.** A classic heartbeat in that scope resolves its sender's names, and evicts it if one exists. It then rejoins in the right scope.

**Test.** `follower_without_an_existing_name_rejoins_when_its_fork_is_created`.

**Cost.** Each such heartbeat is a controller read, and waits up to 500 ms for it.
