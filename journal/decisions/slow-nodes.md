# Finding slow nodes

## Problem

With 40 ms of delay on what one of 12 machines sent, p99 went from 8 to 128 ms. That node kept leading, and the status said `healthy`.
The detector had three faults:

- Its floor was 50 ms, above the whole latency budget.
- It needed 6 samples, 2 s apart.
- Its only view of a link was the controller leader's own request. A slow link of that leader made all others look equally slow, and itself fast.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| What measures a link? | Probes between random pairs; the time from an append to its acknowledgement; Raft's heartbeats | Heartbeats. They cost nothing more, exist on an idle cluster, and still reach a node that leads nothing. The others were not built. |
| Which end of a slow round trip is at fault? | The median of a node's round trips; their minimum | The minimum. With two followers for each node, one slow peer is half of a healthy node's samples, while one fast round trip proves its own link. |
| What measures the CPU? | The mean wait of a timer; its longest wait in a sample | The longest. Pauses of 30 ms in each 100 ms have a mean wait of 4.5 ms, but set p99. |
| Which thread does that timer run on? | Background; production | Production, so an overloaded pool counts too. Then the node's own leaderships can be the cause, which the doubling penalty and the limit of a fifth contain. |
| Where is the result? | In the controller leader's memory; in the map | In the map. The slow node can be that leader, and its successor must not give the leaderships back. |

The limit is relative, because healthy machines under load have round trips of 5 to 13 ms. A node recovers only below half of it, since with one
limit a node near it would lead and stop in turn. The timer costs each node 48 wake-ups a second.

## Measurements

One busy 32-core host, 12 nodes with their data in tmpfs, and `benchmarks/measure_faults.py`; one run each. An earlier table here came from a corrupt build.

| p99 of each 5 s, ms | Before | From the fault |
| --- | --- | --- |
| `throttle`: stopped for 30 ms of every 100 ms, at 15 MB/s | 10.0 | 20, 11.6 |
| `slow-link`: 20 ms on what it sends, at 6 MB/s; the built-in client | 4.6 | 58, 4.5, 5.0 |
| The same, librdkafka | 4.8 | 58, 6.1, 5.6 |

The status named the node and the resource. The detector is unchanged: it takes 3 s, and the [handovers](handover.md) no longer add to that.

A host with a load average of 180 to 290 does make it flap. Nodes that were the only busy ones were named in turn, and leaderships moved every few seconds.
The cause was the limit of a fifth: a slow node displaced a demoted one as soon as that had recovered, whatever its penalty. The released node took the load, and was slow again after 3 s.
A node that has displaced another now keeps its position for 30 s, and so does one that a new controller leader finds slow. In a model of two nodes that are slow only while they lead, the demoted node
changes 3 times a minute instead of 20. The price is that a further slow node can wait that long. No overloaded host was measured again.

On 60 shared machines, about 20 were slow at any time, and that set kept changing. Two assumptions failed:

- A turn for each of the 12 positions still moved 13 to 15 leaderships a second, at every rate. The cluster now has one displacement in 30 s.
- "The others take at most a quarter more" dates from before each node had few peers. When both peers of a node were demoted, it led 24 shards against a mean of 8, and sent 360 MB/s.
  Its quorum needed a slow peer anyway. Now no two voters of a shard are demoted, nor one beside a voter that is down.

In the simulator, a node with 20 ms more on its link, its disk or its CPU leads nothing after 5 s, also if it led the controller.

On 12 machines at 12 MB/s, one server got 20 ms more on what it sent (one run). The p99 of each 5 s was 159, 72 and 91 ms before, and 244, 231, 88, 96 and 76 ms
after. So the goal of 1.5 times after 5 s was met only after 10 s. The status named that node's network, and it led nothing. The status also named three nodes
without an injected fault. Servers lost up to 3.6 of their 6 cores to other tenants, so those may have been slow too; that was not checked.
