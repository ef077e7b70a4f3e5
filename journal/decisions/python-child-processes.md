# The Python package stops its producers before `os.fork`

**Problem.** A test's child process once hung in `getaddrinfo`. `os.fork` copies locks but only one thread, and librdkafka's threads
hold the resolver's lock whenever they connect.

| Parent at the fork | Before | After |
| --- | --- | --- |
| Has just appended through the package | 0 of 1,000 children hung | 0 of 1,000 hung or were refused |
| Also has its own producer, which keeps reconnecting to a closed port | 18 of 60 hung | 0 of 60 hung; all were refused |

| Option | Result |
| --- | --- |
| New producers in the child | The earlier design. The lock belongs to the C library, and not to a producer. |
| Refuse in every child | Not measured. It breaks `multiprocessing` with its default on Linux. |
| Stop our producers before the fork, and refuse in the child if any librdkafka thread remained | Chosen. |

`rd_kafka_thread_cnt`, read in the child, is the parent's count at the fork. It includes the application's own clients and a
running replay, which the package cannot stop.

**Cost.** A fork waits for the queued records, and the next append of each handle starts a new producer.
