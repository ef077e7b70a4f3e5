# No fork expired while the only replay node was down

**Found by** a model-written tester, in release 0.4.0: `dead_replay_node_stops_expiry`.

**Symptom.** Forks were still created and used on the storage nodes. An abandoned one kept its pins until the replay node returned.

**Cause.** The lease clock stood still on purpose: an agent that gets no leader sends only Metadata requests, which renewed nothing.

**Failed attempt.** While no replay node served, an agent's Metadata request renewed all its forks, and the clock ran. A model-written tester then lost a branch that was
in use, with `replay_outage_expires_used_branch`: a branch's credential and an agent's Metadata list only replay nodes, so its retries reach no node. A lost fork is worse
than a late expiry, so the change was undone, and the bug is open.

**No rule can be right where an agent may use the fork.** Take two runs in which a service creates a fork, and then all replay nodes go down. In the first, the fork is abandoned.
In the second, an agent that knows only the replay nodes keeps retrying its reads of it. The running nodes receive the same messages in both, so a fork that expires in the first is lost
in the second. Without authentication, as in the script, an agent may use any fork. With it, a service's unshared fork could expire, unless that service also calls only replay nodes.
A second lease clock for those forks was not built.

**Check of the proof.** A model-written tester confirmed that the two runs are indistinguishable, with two corrections.

- The fork must precede the outage. The script creates it during the outage, where refusing the creation would avoid both runs.
- A renewal is promised only for a request that reaches a working node. So the loss in the second run breaks only the promise that "only time in which forks can be used counts".
  The proof shows that this promise and a delay of "at most `rebuild_timeout_ms`" exclude each other. It does not cover a service's unshared fork, which stays open.

**An argument that the two corrections leave no case to fix.**

- A fork's creator need not be its user. In both runs, let a script create the fork on a storage node during the outage, and pass its name to a job that knows only the replay nodes. Only refusing all
  creations while no replay node serves avoids those runs, and that stops forks that work on storage nodes.
- A service's unshared fork has the same two runs: its other processes can have only replay nodes as their HTTP or bootstrap address, and no running node can know that.

**That argument was not accepted, so the bug stays open.** A second model-written tester confirmed that the runs are indistinguishable, that refusing creations cannot cover an earlier fork,
and so that the two promises exclude each other. But "no rule can be right" and "no case to fix" do not follow.

- The same two runs exist for any one dead node that is a client's only address, and there the fork expires: after 5.1 s in the script's control. That also removes the argument for a service's unshared fork.
- A fork that is created during the outage could be marked as for storage nodes only, so that replay nodes always refuse it. Not all creations need be refused.
- So the unbounded pause is a policy.

**Tests.** `no_fork_expires_while_no_replay_node_serves` guards against that loss. `tests/known_bugs/dead_replay_node_stops_expiry.py` is an expected failure.
