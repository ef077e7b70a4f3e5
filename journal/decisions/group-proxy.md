# Group requests through replay nodes

Agents must work with the storage nodes firewalled off, so their coordinator must appear to be a replay node. The options were reasoned, not measured.

| Option | Result |
| --- | --- |
| Run the coordinator on the replay node | It takes heartbeats off the storage nodes. But two replay nodes could both believe that they coordinate, so each write needs a second fence, and each change of routes is a failover of groups. |
| Tunnel each client connection to the coordinator's Kafka port | One connection on a storage node for each agent, and a second login. A client can also name groups of several coordinators on one connection. |
| One peer call for each request (chosen) | The replay node keeps nothing about a group, so a change of routes causes no rebalance. |

What a connection gave the coordinator for free now travels with the request:

- The identity. The storage node refuses it if its own map has another version of the user.
- The logs that the connection last used under each name, which keep an old offset out of a reused name. They stay on the replay node, and the response returns the changes.
- The earliest time at which the request was sent. It was an instant of the coordinator's clock, and is now converted from the cluster's time, with that time's error of up to 50 ms.

A proxy adds one order that a direct connection lacks. A commit is delayed on its way to the coordinator, the replay node answers NOT_COORDINATOR, and the client
commits a later offset *on the same connection*. The delayed commit would then pass as that connection's own. So a connection changes its ID after each unanswered call.

Twelve APIs each need an error response when the coordinator is unreachable. The replay node's own coordinator leads no shard, so it already builds them.

JoinGroup can wait for minutes, and a peer connection handles 4,096 requests at once. So group requests have their own connection, and waiting joins delay no append or read.
