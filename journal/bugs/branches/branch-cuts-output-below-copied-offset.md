# A branch aborted output that had committed before its group's offset

**Found by** a model-written tester, in release 0.4.0: `branch_cuts_output_below_copied_offset`.

**Symptom.** A service committed its transaction, and then its offset with a plain commit. A branch had that offset without the output.

**Cause.** The set of decided transactions was fixed before the offsets were read. Only transactional offsets were taken back afterwards.

**Fix.** Branches and branch points read the offsets between the history's positions and the decided set. No excluded transaction can then have changed a copied
offset, so taking offsets back is gone. That could also give a plain commit from after the end offsets.

**Test.** `test_branch_has_the_output_of_each_input_below_a_plain_commit`.

**[Seen to fail](../testing/tests-without-their-fixes.md).** `test_branch_has_the_output_of_each_input_below_a_plain_commit` with release 0.4.

**Cost.** None: the rounds are the same.
