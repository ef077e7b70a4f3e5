# A branch over two chains of links had a part of a transaction

**Found by** a model-written tester: `chained_links_split_transaction`. Also in release 0.4.0.

**Symptom.** Two topics each had their own links from A to B and from B to C. With one process of B down, B refused a branch, and C created it with 1 of 2 records.

**Cause.** Only each link process compared the links of its source, and a branch checked completeness only against B.

**Fix.** Each partition stores what writes it in the source. A branch at the end is refused if its topics of one source have different links there, and one has had a transaction.

**What remains.** Topics that arrive from different clusters are taken as independent, although one can be a copy of the other's source.

**Test.** `test_branch_over_two_links_of_the_source_has_no_part_of_a_transaction`.

**Cost.** Such a branch is refused also while all links are current. A link commits one more entry in each shard every 2 s. Not measured.
