# New seeds for release 0.4

The simulator was built at optimization level 2, with debug assertions and overflow checks. A seed takes about 13 CPU seconds, and a few take over 10 minutes.
So the planned 5,000 seeds need 18 core-hours, and **fewer were run.**

| Commit | Seeds from | Passed | Failed |
| --- | --- | --- | --- |
| `119291c9` | 700000 | 1,006 | 4 |
| `d11c9168` | 710000 | 1,204 | 0 |

The 20 and 28 seeds that were still running at these counts are not included, and the slowest were among them, such as 710378.

| Seed | Report | Cause | State |
| --- | --- | --- | --- |
| 700789 | An ended transaction held back the last stable offset for 5 s | Probably a timeout's `End` overtook its `Begin`, and an `End` that found nothing open recorded no abort | Fixed in `479d902b`, with which the seed passes. `begin_that_its_abort_has_overtaken_opens_no_transaction` has that order. |
| 700827 | An overflow in the lag metrics | A node led a split's parent and child, and counted their common group twice | Fixed in `cde27f55`, with which the seed passes. It has no directed test. |
| 700213 | A fork lacked a record that its read had returned | The checker took 0 for the end offset of a page that reports none | The checker is fixed in `e11df54a`. |
| 700022 | A drain did not end within 120 s | It made progress, but each snapshot took about 30 s, with segments of 2 KiB and 70 to 90 MB on each node. Before that, with `rebuild_timeout_ms=1000`, moves were cancelled every few seconds. | [Fixed](../bugs/membership/small-segments-wait-for-syncs.md) |
