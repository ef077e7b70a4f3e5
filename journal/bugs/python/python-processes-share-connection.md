# Python: child processes read each other's HTTP responses

**Found by** the independent test of the clients. Release 0.2 has it too.

**Symptom.** The workers of a `multiprocessing.Pool` searched an inherited fork, and 43 to 57 of 120 searches returned another key's records.

**Cause.** Each child inherited the client's idle connection. It also inherited producers without librdkafka's threads, which can deliver nothing.

**Fix.** A client discards the idle connections of another process ID. After `fork(2)`, the child abandons all producers and queues, and starts its own at its first append.
The inherited producers are never freed, because their destructor waits for those threads.

**Test.** `pytest::test_child_process_has_its_own_connection_and_producer`.

**Cost.** One `getpid` for each request; not measured.
