# A test's reader took a stopped fork's error for a failure

**Found by** CI, once: `test_continuous_fork_stops_and_tells_its_consumer` failed in its second read of the fork.

**Cause.** After one empty answer, a fetch at a stopped fork's end gets `POLICY_VIOLATION`, as documented. librdkafka fetches ahead, so one `consume` call of 100 ms can return the last records and that error.
`read_topic` accepts no error. The failed run's log does not have the fork's end, so that the error was at the end is inferred.

**Fix.** The second read checks the watermarks, continues until the error, and must have every record by then. So an error before the end still fails the test.

**Cost.** None.
