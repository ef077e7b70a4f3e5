# Unaccepted shares used up an agent's list of 10,000 forks

**Found by** reading the code.

**Symptom.** Another user could share 10,000 forks with an agent, whose newer forks then left its Metadata and its patterns.

**Cause.** The controller cut the list before the node removed the forks that the agent had not accepted.

**Fix.** The controller filters first.

**Test.** `controller::unaccepted_shares_do_not_use_up_the_list`.

**Cost.** None.
