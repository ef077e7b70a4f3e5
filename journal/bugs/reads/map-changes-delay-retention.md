# Unrelated changes of the map kept retention from advancing

**Found by** the independent test of the core. While topics were created 30 times a second, records of a topic with 8 s of retention became 44 s old.

**Cause.** The catalog refused new starts if the version of the whole map had changed during the pass.

**Fix.** The command `ExpireRecords` names the configs that the pass used, and only a change of those refuses it.

**Test.** `core::retention_is_refused_only_after_a_change_of_its_own_topic`.

**Cost.** A new command in protocol 5, with one config for each trimmed topic.
