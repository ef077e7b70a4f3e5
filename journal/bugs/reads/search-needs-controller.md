# Searches and queries needed the controller

**Found by** a model-written tester: `search_needs_controller.py`.

**Symptom.** With two controller voters down, both got 503, although pages of the same partition worked.

**Cause.** They confirmed the map with the controller, to know each partition.

**Fix.** They skip that if they name their partitions: a search by `partitions`, and a query by an upper bound on `partition`. A query now also asks only for the ends of the partitions that it reads.

**Failed attempt.** A lease on the map seemed enough for all of them. `side_without_the_controller_serves_production_but_denies_no_added_partition` refuted it: a side without the controller
keeps its lease, while the other side adds a partition and appends to it. A search of all partitions cannot tell that from an unchanged topic, so it still needs the controller.

**Test.** `test_search_and_query_need_no_controller`. `test_search_and_query_of_all_partitions_need_no_controller` is an expected failure.

**Cost.** None is known. Speed was not measured.

**Check.** A model-written tester found no flaw in that argument, by reasoning.
