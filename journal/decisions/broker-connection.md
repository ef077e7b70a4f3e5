# The parts of a Kafka connection

## Problem

`Connection` had 27 fields and was implemented in 19 files, and `Client` in 17. `start_produce` had 173 lines. Any handler could
change any field: Fetch and ListGroups read the client's library from the retry tracker of Produce. Transactions, coalesced
responses and follower reads would each have edited the same functions.

## Options

These were reasoned about, not measured.

| Question | Options | Choice |
| --- | --- | --- |
| How are reading, handling and writing separated? | A task each, joined by channels; or types that one task owns | Types. A channel adds a wake-up and an allocation to each request. |
| How is a request dispatched? | A table of boxed handlers; or a `match` over functions | The `match`. Fetch stays unboxed, and a handler's signature shows the state that it can change. |
| Is the transport one type? | One; or a reader, a pipeline, an output and a shutdown | Four. The request loop waits on the first three at once, so it must borrow them separately. |
| Does each Produce stage process the whole request before the next? | Yes; or admission, validation and the choice of an entry run for one batch at a time | One batch at a time. A list between the stages would be another allocation for each request. |
| Is the client's software one enum? | One; or a profile with several facts | A profile. The evidence arrives with different requests, and overlaps: aiokafka looks like `forklog-client` until it fetches. |

## Result

`Connection` has 11 fields, and is private to a module of three files. `Client` is implemented in one file. A Produce request
still boxes one future, and a fetch from pushed batches none. The CPU cost was not measured. With the broker from before and
after the split, the simulator's `--history` of the seeds 1, 3, 4, 5 and 6 was identical byte for byte: 31,973 lines in all.

The flag `has_produced` was deleted. It was meant to identify an aiokafka producer with a `client_id` of its own, but was set
only in the dispatch of requests that are not pipelined, which Produce never reaches. Such a producer is still treated like
a consumer: Metadata for a name of which no reachable node knows anything closes its connection.
