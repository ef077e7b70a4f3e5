# The later stop of continuous forks took production's reserve

**Found by** `scenarios::continuous_forks_stop_before_production_lacks_space_and_keep_their_records`, after other changes had moved its schedule.

**Symptom.** A production append was refused for a full disk, 18 s after the forks had stopped.

**Cause.** Continuous forks now stop only after another 3% of the limit has been appended, and that came out of the reserve of 10%. The stop's own delay and the WAL's growth need the rest.

**Fix.** The budget is exhausted at 13%, so the stop comes at the same free space as before.

**Test.** That scenario, unchanged.

**Cost.** New forks are refused at 13% of free space beyond the headroom, instead of 10%.
