# Clients' problems in the status

**Problem.** The status looked only at replicas. It said `healthy` while all nodes advertised one address, while their certificates had
expired, and while a node was at `max_connections`. Pathway, Bytewax and rsyslog ignore the refusal of a producer without idempotence,
and only a node's log and a metric showed that they stored nothing.

| Option | Result |
| --- | --- |
| Add the facts to the periodic reports | Every node sends them to every other each second, and replay nodes send none. Not measured. |
| Connect to each advertised address | It fails falsely behind NAT, where only clients can reach that address. |
| Refuse a node with another's address | A node cannot know at startup which of the two is wrong, and its replicas are still useful. |
| **Ask each live node during a status request** | Chosen. A node that does not answer within 1 s is a problem too. |

A refused producer is listed, but leaves the health unchanged. The manual's rolling restart waits for `healthy`, so one misconfigured
client could otherwise stop an upgrade. A node keeps the last 32 for topics and 32 for forks.

An advertised address that is unique but wrong is still not detected, unless the certificate lacks its host.
