# One harness for the Python tests

**Problem.** Five modules started nodes, five proxies copied TCP connections, and two clients encoded Kafka requests. A change of a command or
of a shared function had to be repeated in each. Two scripts of known issues had stopped working that way: one reused a retired fork name, and one called
the sarama builder with its old signature.

| Part | Chosen | Rejected, not measured |
| --- | --- | --- |
| Cluster | One class. Its nodes come from `forklog dev`, or are created one at a time. A node's command line is the only record of its settings. | Starting all clusters without `forklog dev` would leave that command nearly untested. It cannot give nodes different mounts or environments, so it cannot start all either. |
| Proxy | One TCP core with a hook for each direction. A client's end of stream is forwarded as such, and the server's closes the link. | Closing both directions at the client's end hides the response to a late request from the test. |
| Raw client | kafka-python's codecs and SCRAM. The scripts keep their Produce version. | |
| Known issues | Scripts that enter network, mount and PID namespaces themselves. Their mounts and processes end with them, so they need no cleanup. | Test functions with an `xfail` mark. A process cannot enter a new PID namespace itself, and stalled clients leave threads that block its exit, so each would still need a process of its own. |

**Found on the way.** `test_membership.py` reduced its load on small machines by patching a second copy of the load module, which had no effect.
