# Overload closes connections, and stalled clients delay production

**Found by** the reviews of [admission](../../decisions/admission-path.md) and [overload](../../decisions/overload.md). All are open.

**An agent's connection closes without an error** once its request has waited 4 s for memory. The node has not read the request, so it cannot name the partitions that an error must list.
`overload_closes_agent_connection` shows it.

**A large production request waits 2 s for each stalled client** that precedes it in the queue for memory: 15.5 s behind eight. `stalled_clients_delay_production` shows it.

**Not reproduced.**

- Endless scans that keep new forks refused. With 24 to 64 scanning agents on a replay node whose link carried 40 to 800 Mbit/s, forks were refused for 11 s at most. A node that lacks CPU time was not tried.
- A stall of a client with both roles in `bootstrap.servers`. The storage nodes do report a lower leader epoch than a replay node, but librdkafka 2.16 accepted it when it bootstrapped again. Java's client was not tried.
