# Searches and queries needed the controller

**Found by** a model-written tester: `search_needs_controller.py`.

**Symptom.** With two controller voters down, both got 503, although pages of the same partition worked.

**Cause.** They confirmed the map with the controller, to know each partition.

**Fix.** Added partitions and dropped topics are enforced before their acknowledgement, so a lease on the map is enough. Refusals are still confirmed. A topic's description
follows the same rule, since bounded reads now end with one.

**Test.** `test_search_and_query_need_no_controller`.

**Cost.** None is known. Speed was not measured.
