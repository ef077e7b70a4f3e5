# The console showed wrong values

**Found by** the independent test of the console.

**Symptom.** Timestamps above 2^53 were rounded, 150 minutes were "3 h", and the last offset was one too high. Control characters
opened blank, and U+202E reordered a record. A binary key could not be searched. The diff marked records as missing that a
continuous fork had. Deep forks looked like siblings, and a fork of a dropped topic like one of its successor. A dead replay node
was not counted, a dead node's recent traffic left the chart, and the topic list was cut without a mark.

**Cause.** Each view formatted the API's values without these cases.

**Fix.** Each has its own case now. Remaining leases are shown as of the listing, whose time is stated. Showing a fork's changes
reads its records, so it still renews the lease, and the pane says so. After a reload the charts cannot have a dead node's
traffic, since only that node kept it, and the overview says so.

**Tests.** `pytest::test_shows_and_finds_unusual_records_exactly`,
`pytest::test_tree_names_the_parent_where_its_position_does_not`, `pytest::test_lists_replay_nodes`. The chart's merge and the
mark of the topic list have no test.

**Cost.** One empty read for each forked topic when the tree loads.
