# Local cluster launcher

**Problem.** `dev`, `demo`, `bench`, `verify` and the tests all need a cluster of real processes on
one machine. A node that outlives its launcher keeps its ports and its directory lock, and breaks
the next run. Tests run in parallel, and must not take each other's ports. None of the options
below was measured; they differ in correctness, not in speed.

## Ending the nodes

| Option | Result |
| --- | --- |
| A signal handler or `Drop` in the launcher | Does not run after SIGKILL or an abort. |
| A pipe whose closing the node watches | Needs a mode in the server, and a paused node never notices. |
| `PR_SET_PDEATHSIG` with SIGKILL | Chosen. The kernel ends the node, also a paused one. |

The parent-death signal fires when the *thread* that spawned the child ends. A caller that restarts
a node from a Tokio blocking thread would lose that node when the thread idles out, so one permanent
thread does all spawning.

## Picking ports

| Option | Result |
| --- | --- |
| Port 0, chosen by the kernel | `initial_nodes` needs every peer port before any node starts, and a restarted node needs the same ports. |
| Probe TCP ports, release them, start the nodes | Two launchers can pick the same ports before either binds them, or while a node is killed. |
| Also hold a UDP socket on each port number | Chosen. It excludes other launchers without blocking TCP, and the kernel releases it with the process. |

Fixed ports are probed before any node starts. Otherwise another cluster on those ports could
answer `/readyz` in place of the new node.

## `cluster.json`

Scripts wait for the file to exist. It is therefore removed when the directory is locked and when
the cluster stops, and written by rename once every node is ready.
