# A branch over two chains of links had a part of a transaction

**Found by** a model-written tester: `chained_links_split_transaction`. Also in release 0.4.0.

**Symptom.** Two topics each had their own links from A to B and from B to C. With one process of B down, B refused a branch, and C created it with 1 of 2 records.

**Cause.** Only each link process compared the links of its source, and a branch checked completeness only against B.

**Fix.** Each partition stores what writes it in the source. A branch at the end is refused if its topics of one source have different links there, and one has had a transaction.

**A second case.** Topics from different clusters were taken as independent. C copied one topic from A, and the other from B's copy of A. With B's link stopped, C's branch had the debit and no credit.
C does not know the origin of B's copy. So a branch with a transaction is refused if its topics have several sources, and one is a copy in its source, even if the origins are unrelated.

**What remains.** These are reasoned, and not reproduced. After B's cut-over its topic counts as an original, although C's link from A can still lag. A branch's topic that no link writes is not compared with a copy that has returned from another cluster.

**Test.** `test_branch_over_two_links_of_the_source_has_no_part_of_a_transaction`, and `test_branch_over_two_sources_has_no_part_of_a_transaction`.

**Cost.** Such a branch is refused also while all links are current. A link commits one more entry in each shard every 2 s. Not measured.
