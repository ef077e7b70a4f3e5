# Layers of the server

## Problem

`server` had 24,000 lines around one `Node`, and its modules imported each other in cycles. A replay node needs the
front ends and operations without Raft hosts or segments, but Fetch, ListOffsets, Produce, scans and groups each ran
closures on the shard host. Prefix resolution stood five times. A peer request's response type was only a comment.

## Options

These were reasoned about, not measured.

| Question | Options | Choice |
| --- | --- | --- |
| Where do the reader and appender interfaces stand? | In `access`, as enums over the shard service; or in a crate below `shards` | Below, in `logs`. Fork points and promotion run in `shards` and need the same reader. With enums, every front end would also link `shards`. |
| How does a production append avoid a boxed future? | A generic broker; an enum; or a synchronous trait method that returns the enum `PendingAppend` | The synchronous method. Production never waits for admission, so it costs one indirect call and no allocation. A type parameter would reach every operation. |
| How are peer calls typed without changing their encoding? | A handler trait for each request; or one struct for each enum variant, with `respond` checking the handler's result | One struct for each variant. Postcard encodes a newtype variant of a struct like a struct variant. |
| Is membership part of `controller`? | One crate, or two | Two. Membership acts on both Raft hosts, while the controller reaches shards only through peer requests. |
| Can our client identify itself by its software name in ApiVersions? | Replace the rule for version 0, or keep it | Keep it. The CLI of release 0.1 and aiokafka both send version 0, which has no software name, so each would get refresh errors that it does not get today. |

## Cost

A fetch that asks a shard, a read of a sealed chunk and a fork append each box one more future. A production append
and a fetch that is served from pushed batches box none. The CPU cost was not measured.
