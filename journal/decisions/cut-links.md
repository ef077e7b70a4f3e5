# One cut link between two nodes

## Problem

With all nodes up and one link cut, release 0.1 failed in three ways. Each end took the other for dead and told clients of no
leader for its shards, so 8 to 29% of new producers delivered nothing in 40 s. A leader that could not reach the controller
accepted 0 of 400 fork appends. Fork creation failed on two of three nodes. Raft itself was unaffected: each shard kept its
majority through the third node.

## Options

| Option | Result |
| --- | --- |
| Every node forwards all reports that it hears | Not measured. It multiplies the messages of a healthy cluster, which [already limit its size](../measurements/cluster-scale.md), and does nothing for calls. |
| The sender pushes through a third node once its connection fails | Not measured. Reports get no response, so by the transport's timeouts a sender notices after up to 5.5 s. The receiver has declared it dead after 3 s. |
| The receiver asks for a late report, directly and through two other nodes | Chosen. It costs nothing while reports are on time, and starts 250 ms after one is due. |

The node that relayed the last probe also carries calls, but only while the direct control connection has failed. Choosing the
faster of the two answers would send a congested node's segment copies through a third node, and so congest that one too.

A firewall can block one direction of dialling. The blocked node then still receives reports, so a failed outbound connection
also starts probes. The probes replaced the separate requests at startup and after a disconnection.

## What went wrong

An erased node that knows no member's address finds its cluster because members contact the nodes that are absent. With
probes it answered, so it was not absent and waited for good. Members now also contact a live node that reports no map.

## Left alone

Raft messages are not relayed. `forklog cluster status` names the link. A follower across it fell behind until [leaders were moved](../bugs/replication/follower-lags-across-cut-link.md).
