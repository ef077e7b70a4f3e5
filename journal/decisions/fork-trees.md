# Revoked sources and fork trees

**Problem.** An agent that had lost its read grant could fork its own fork. So dropping that fork did not end its access, and an
administrator who dropped forks one by one could lose the race against new ones.

## Who may fork a fork

| Option | Result |
| --- | --- |
| Require the grant for the root topic | It breaks sharing, whose purpose is access without a grant. |
| The grant, or a share of the parent | Two revoked agents can share their forks with each other, and a sharee cannot fork its own child. |
| **The grant, or a share of an ancestor whose owner passes the same test** | Chosen. Each step goes up the tree, so there is no cycle. |

The catalog decides this at apply, so no creation commits after the revocation. A user with the grant costs one lookup. For others,
the check visits the ancestors up to the share.

## Finding the descendants

A descriptor names only its parent, so an agent could leave a tree by dropping an intermediate fork.

| Option | Result |
| --- | --- |
| The client lists and drops | It is not atomic. |
| Store all ancestors in each fork | Quadratic for a chain. Not measured. |
| Give a dropped fork's children to its parent | A drop writes one entry for each child. Not measured. |
| **Keep a dropped fork as a node while it has two children** | Chosen. A drop changes at most three nodes. |

One entry drops the tree. For 100,000 forks, which is an agent's default quota, applying it took 1.1 s for a star and 1.3 s for a chain,
in one run of a debug build on a busy host. Fork operations wait for that time, and production does not. The audit log has one event
for the whole tree.
