# An agent passed `tail_mb` by forking its fork and dropping the parent

**Found by** the independent stress test.

**Symptom.** With `tail_mb=5` it held 48 MB of its own appends.

**Cause.** A drop refunded tails that a descendant still read. A leader's report that followed the drop was ignored.

**Fix.** Those tails count against the owner of the oldest fork that reads them, until there is none. Charging the original owner would let
another user's child hold its quota.

**Test.** `core::tails_of_a_dropped_fork_are_charged_while_a_descendant_reads_them`.

**Cost.** Apply changes at protocol 5. One index entry for each fork and ancestor whose tail it reads, and a pass over the descriptor's rows at the
creation and the drop of such a fork; not measured. A child that reads part of the tails is charged for all. Forks that were dropped before the upgrade stay refunded.
