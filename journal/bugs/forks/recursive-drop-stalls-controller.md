# One recursive drop stopped all forks for 10 s

**Found by** a model-written tester, in release 0.4.0: `recursive_drop_stalls_controller`.

**Symptom.** The drop of a chain of 2,000 written forks with 4,000 leaves delayed a read of another user's fork by 5 to 10 s. Each leaf took 100 KB on each voter.

**Cause.** The index of each tail's readers had an entry for each pair of a fork and an ancestor that it reads, and one apply removed 10 million of them.

**Fix.** The index is a trie of the ancestors' IDs, whose nodes know their oldest reader. That tree has 2,000 nodes, and a drop changes only those whose oldest reader it was.
The index is not stored, and apply decides as before.

**Test.** `descendants_of_a_chain_share_its_entries` and `oldest_readers_match_a_list_of_all_pairs`.

**Cost.** Not measured. In one run of the script, the longest read took under 0.1 s.
