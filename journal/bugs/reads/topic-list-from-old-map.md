# `topic list` omitted an acknowledged topic

**Found by** `tests/operations/test_one_node_restart.py`, in 3 of 11 runs: a one-node cluster was killed just after a topic's creation, started on a copy, and listed no topic.

**Cause.** The command used Kafka's Metadata, which a node answers from its own map [without a confirmation](../../decisions/map-confirmation.md). The stored map follows the catalog's commit,
so after a kill it can lack the last change until the controller has applied its log again. Any node that has missed a change gave the same answer.

**Fix.** The command uses the request `ListTopics`, as HTTP and MCP do, which the controller confirms.

**Test.** `test_command_lists_no_topics_from_an_old_map` in `tests/consistency/test_stale_maps.py`.

**Cost.** The command needs the controller. It no longer shows an agent's own forks, which its help already excluded.
