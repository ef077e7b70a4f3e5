# The refusal of a late request failed the client's other requests

**Found by** the independent test of [the fix that ends the connection](deletion-after-its-refusal.md).

**Symptom.** A librdkafka admin client changed a config and created another topic at the same time. The change was refused as late, and the creation failed with `_TRANSPORT`.

**Cause.** The node shut the connection down right after the refusal, and discarded the requests behind it. librdkafka repeats no administration request.

**Fix.** The connection drains first. The node serves the requests that follow, as no more recent than the refused one, and holds all responses. Callers that wait for responses
therefore stop sending. After 250 ms without a request, the responses leave together with the shutdown. Safety rests on the shutdown, not on that delay.

**Tests.** `test_requests_behind_a_refused_one_are_answered`, and with librdkafka `test_deletion_that_timed_out_spares_the_recreated_topic`.

**Cost.** A refusal takes 250 ms longer. Draining ends after 1 s, and at a long poll or a large request or response. A request that crosses the shutdown fails as after any disconnection.
