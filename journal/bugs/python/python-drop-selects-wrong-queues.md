# A drop missed some queues, and emptied a topic's

**Found by** a model-written tester, with `python_branch_exit_abandons_fork_handle.py` and from the code.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a branch's block, `close()` blocked for `timeout_s` and raised `DeliveryError` for a record of `branch.get_fork(topic)` | The branch flushed and discarded only the queues of `Branch.get_topic` | It includes each of the client's queues under its name. Those of handles without an ID are discarded once the drop has succeeded. | `test_end_of_a_branch_leaves_no_record_in_the_queues_of_its_owner` |
| `get_fork(topic).drop()` was refused, but the topic's queued records failed | The drop discarded the name's queues before its request | A handle without an ID discards them only after the response | `test_refused_drop_of_a_topic_keeps_its_queued_records` |

`test_refused_drop_keeps_the_failures_of_its_fork` now uses a handle with an ID, since only that one still discards records before the request.

**Cost.** None.
