# A limit inside a batch promoted later records

**Found by** a model of the documented checks, with random `record_limits`. No release has that field.

**Symptom.** A promotion whose limit lay inside one of the fork's batches appended the whole batch to the parent, but recorded only the records below the limit as promoted.

**Cause.** `OwnRecords::read` took whole batches. The limits of a fork's description are at batch boundaries, and no test had sent others.

**Fix.** It leaves out the records outside its offsets, at both ends.

**Test.** `test_limits_inside_batches_match_the_model`.
