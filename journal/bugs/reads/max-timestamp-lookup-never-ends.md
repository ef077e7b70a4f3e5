# A continuous fork's highest timestamp is never found on a connection with production's requests

**Found by** a model-written tester, in a history on five nodes. Release 0.4 has it too.

**Symptom.** A fork's records alternate with its parent's 1,000 times. One admin client lists the topic's offsets, and then the fork's `max_timestamp`. 88 calls failed in 20 s, on an idle node.
A client without production's requests got the answer in 55 ms, and in 400 ms for 3,000 alternations.

**Cause.** The lookup bisects the timestamps with up to 63 searches, and each visits all of the fork's spans. Fork work on a connection with production's requests is cancelled after 25 ms, and the retry starts again.

**Open.** No fix was built. Starting each search at the best record so far would only raise the size at which it happens. A retry must continue the cancelled work instead.

**Test.** The script `max_timestamp_of_fork_never_answered` is an expected failure.
