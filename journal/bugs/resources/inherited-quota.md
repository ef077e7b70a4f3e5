# A new user was charged for a dropped user's forks

**Found by** the independent test of leads.

**Symptom.** It saw no fork, and was told to drop some.

**Cause.** Usage was counted by name.

**Fix.** Forks and branches that are older than the user of their owner's name count in a separate account, which has the default quotas.

**Test.** `core::user_is_not_charged_for_the_forks_of_an_earlier_user_of_its_name`.

**Cost.** Apply changes at protocol 5. The upgrade and a forced recovery count all forks once.
