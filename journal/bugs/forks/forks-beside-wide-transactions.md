# Forks beside many wide transactions took twice the memory limit, or were refused

**Found by** a model-written tester, in release 0.4.0: `forks_beside_transactions_exceed_memory` and `open_transactions_refuse_forks`.

**Symptom.** With 80 open transactions over 2,000 partitions, 200 forks of two partitions took over 1.4 GiB. With 100, a whole fork was refused for "0 tails of its ancestors".

**Cause.** A creation listed the open writes of all the parent's partitions, and reserved no memory for them. Each cut stored a whole producer ID and an absolute offset.

**Fix.** A creation observes only the partitions that it inherits, and reserves 512 bytes for each cut during each round. A descriptor lists each cut producer once, and
stores distances from the fork point. Beyond its limit, the error names the open transactions. The filter and the encoding need protocol version 7.

**Test.** `observation_lists_only_the_writes_to_its_partitions` and `compact_cuts_of_wide_transactions_fit_a_descriptor`.

**Cost.** Not measured. In one run each, the first script had a peak of 293 MiB, and the second created its fork beside 120 transactions.
