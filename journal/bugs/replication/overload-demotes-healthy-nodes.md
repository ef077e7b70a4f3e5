# In a general overload, healthy nodes count as slow (open)

**Found by** a model-written developer, in the logs of [the measurement of a rack's loss](follower-lags-on-saturated-links.md).

**Symptom.** While all nodes' links were saturated, the controller marked healthy nodes as slow, and also nodes that had just been killed. The healthy nodes' leaders stepped down.

**Cause.** Not traced. A node is slow [relative to the median node](../../decisions/slow-nodes.md), and saturated links probably delay the nodes unequally.

No fix was attempted, and no test shows it.
