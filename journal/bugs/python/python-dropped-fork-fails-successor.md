# Python: a dropped fork's queued records failed the next fork of that name

**Found by** the independent check of the client fixes. It was a regression of the [fix for temporary handles](python-unflushed-handle.md).

**Symptom.** A fork with queued records was dropped through another handle. The first read of the next fork of that name raised `DeliveryError`, and the
old producer stayed until `Client.close`. A record queued through `get_fork` could also enter the next fork.

**Cause.** A flush covered every queue of the name, whatever its fork ID. `drop` discarded only one queue, with exactly the handle's ID.

**Fix.** A handle with an ID ignores the queues of other IDs. `drop` discards all queues of its fork: by name if the handle has no ID, and otherwise by ID
and, once the request has succeeded, also those without an ID. Another handle whose records are discarded raises `DeliveryError`.

**Tests.** `pytest::test_drop_discards_the_records_of_another_handle_and_fails_only_its_flush` and the two tests after it.

**Cost.** Not measured. If a fork with unflushed records expires or another client drops it, its producer still stays until its handle or the client flushes.
