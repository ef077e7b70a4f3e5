# A promotion states which records it means

**Problem.** Without [its age check](request-order.md#what-was-withdrawn), a delayed promotion took records that were appended after its sender had
timed out, unless the caller gave `expected_record_count`. None of these options was measured.

| Option | Result |
| --- | --- |
| Send the current count as `expected_record_count` | It refuses every promotion of a fork that is being written. |
| A bound on the total count | It does not say which partition has the later records. |
| A bound for each partition, from the fork's description | Chosen. Later records stay in the fork, like those that arrive after the check. |

The description has the bounds only from protocol version 6, so a client sends none to a node that would refuse the field. The check still examines the
later records, so their conflicts can refuse the promotion, as before. It costs one description for each promotion.

An MCP tool runs on the node, after any delay, so it cannot supply the bounds.
