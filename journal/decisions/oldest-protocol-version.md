# Removing protocol versions 2 to 4

64 comparisons of the protocol version selected older requests and commands, although a node needs to run beside release 0.3 only.
The stored catalog of a stopped 0.1 or 0.2 cluster still says 2, 3 or 4, and applies commands by that version's rules.

| Option | Result |
| --- | --- |
| Refuse clients until the version rises as usual | It rises only with every member up, so one dead node would stop the cluster, and its removal too. Not built. |
| Read a lower version as 5 | Replicas that had applied different prefixes of the old log would diverge. Not built. |
| The controller proposes version 5 before any other command (chosen) | No older node can connect, so no member needs to agree. The catalog keeps its gates of versions 4 and 5 for old entries. |

A wrong guess: that the comparisons were always true afterwards. A node without a map has version 0, so they also meant "no map yet".
Without one of them, a new node wrote the object store's owner with the cluster UID 0, and over 50 scenarios failed. Such tasks now test
the map's version.
