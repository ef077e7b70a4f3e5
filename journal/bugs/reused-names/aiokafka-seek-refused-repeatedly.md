# aiokafka's valid seek is refused seven more times

**Found by** the independent test of [the fix for kafkajs](kafkajs-repeats-refused-position.md), which caused it.

**Symptom.** After the refusal of its old position, an aiokafka consumer sought the same offset of the new log. 9 of 16 consumers were refused again.

**Cause.** aiokafka sends Fetch 11 too, so a connection whose Metadata went to another node looks like kafkajs's.

**Fix.** A connection that began with ApiVersions 0, as aiokafka's do, is refused only once. All 8 consumers of the script then got one refusal. It has no cost.

**Test.** `test_refusal_does_not_repeat_after_api_versions_0` in `tests/consistency/test_reused_names.py`.

**Current tests.** `6e41910c` replaced the nodes' records of positions with [retired names](../../decisions/retired-names.md), and removed their tests.
The present rules have `test_seek_is_served_under_name_reuse_wherever_the_last_read_ended` and `test_first_commit_of_a_member_is_refused_only_if_the_new_log_repeats_offsets`.
