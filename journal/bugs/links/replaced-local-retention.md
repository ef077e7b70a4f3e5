# A change of the source's policy replaced the copy's own retention

**Found by** a model-written tester: `link_replaces_local_retention`.

**Symptom.** The source's `cleanup.policy` gained `delete`, and the copy deleted records that its own `retention.ms` should have kept.

**Cause.** The link stored -1 for both retention configs under `compact`, and omitted `delete.retention.ms` under `delete`. A new policy thus looked like a change of those.

**Fix.** It stores the source's real values. When such a value replaces a placeholder of release 0.4, a config that was altered on the copy stays.

**Failed attempt.** Sending the real values at once. A trial upgrade showed that a node of release 0.4 then replaces the copy's own retention, so
a process keeps the placeholders until the target is at protocol version 7.

**Test.** `test_local_retention_outlasts_a_change_of_the_source_policy`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_local_retention_outlasts_a_change_of_the_source_policy` with release 0.4.

**Cost.** A real -1 under `compact` looks like that placeholder, so its next change does not replace a local value either.
