# A producer that sends nothing stays on a paused replay node

**Found by** CI: `test_clients_leave_a_paused_replay_node` failed once on a busy host. Both producers waited for their request timeout of 60 s. Release 0.4 had one such failure too.
The test then passed 20 of 20 runs on each of the two versions. The bug is open.

**Probable cause,** from the logs and the code. A live node makes a producer refresh its metadata by [refusing one batch](../../decisions/client-failover.md), so it needs a request.
The test's producers stop sending at 2,000 unacknowledged records, which takes about 0.7 s with half of their partitions stuck. In the failed run, the controller
took the node out of service about 0.6 s after the pause. If the live node learns of that later, no request remains to carry the error.

**Fix to try.** When a node is lost silently, close each idle connection that has produced and has not had the error, since librdkafka also refreshes after a close. A test
would stop sending before the node is taken out of service.
