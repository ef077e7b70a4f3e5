# A fork's shares listed and counted dropped users

**Found by** the independent test of access and the object store. Release 0.2 has it too.

**Symptom.** `shared_with` named a user without access, and 64 dropped users made a fork refuse a share. No access leaked.

**Cause.** Dropping a user leaves the references in the forks. Only the access check compared their IDs.

**Fix.** Descriptions omit such references, and a change of the shares removes them. That removal changes the catalog's result, so it needs protocol version 5.

**Test.** `pytest::test_dropped_users_are_not_listed_or_counted_as_shares`.

**Cost.** One lookup for each share of a description.
