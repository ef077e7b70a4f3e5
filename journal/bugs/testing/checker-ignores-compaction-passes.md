# The derived checker reported two effects of a compaction pass as violations

**Found by** a model-written tester, once each under load. A second one reproduced both with directed scripts and wrote the correction, which a non-author has checked.

| Report | Cause | Correction |
| --- | --- | --- |
| An HTTP page reached its own `end_offset` without six keys | A pass had ended above that offset during the read. In 22 of 22 such pages, the `compaction_horizon` showed it, which is the manual's test. `read_with_http` did not compare it | It reads on in that case. Under load it missed a key in 0 of 1,180 reads, against 4 of 1,350 |
| The check `keys` accepted a promotion despite the model's conflict | The fork's own earlier promotion had overwritten the unseen record, and a pass had removed it. Without the pass, or with a later foreign record, the promotion gets 409 | In a compacted topic, a conflict is optional once a later committed record has its key |

**Test.** `test_conflict_is_optional_once_the_own_promotion_has_overwritten_it`.

**Not checked.** `read_with_librdkafka` may have the page's race too.
