# `consume --since` skipped records that arrived while it started

**Found by** the independent test of the interfaces.

**Symptom.** Up to 11 of 200 records were never printed, and a group committed past them.

**Cause.** If the search by time found nothing, the consumer then asked for the end. Records between the two requests were
skipped.

**Fix.** The consumer asks for the end first, and uses it if the search finds nothing.

**Tests.** `client::record_that_arrives_during_a_search_by_time_is_received`.

**Cost.** One more ListOffsets request when the search finds a record.
