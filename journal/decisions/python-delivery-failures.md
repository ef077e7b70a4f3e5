# A Python handle never forgets a lost record

**Problem.** The package raised each failure once for each thread or task that might care. Tasks that share a thread pool look like
one thread, so one task's `flush()` took the error, and another's returned normally although its record was lost.

| Option | Result |
| --- | --- |
| Track more kinds of caller | Not measured. A pool's thread cannot know for whom it works. |
| Every flush of the client's log fails for ever | Not measured. One failure would stop a service that opens a handle for each request. |
| Only the handle that queued the record fails | Not measured. `get_topic(name).append_record(...)` and then `get_topic(name).flush()` would succeed. |
| All open handles of the log fail for ever, and so do new ones until the record's own handle has raised | Chosen. No thread or task is tracked. |

`append_record` returns a `concurrent.futures.Future`, which tells one record's outcome exactly. A thread serves the delivery
reports while records are queued, so `asyncio.wrap_future` and callbacks work.

**Cost.** 100,000 appends of 100 bytes and a flush took 34 to 36 µs of the client's CPU time a record, against 14 to 17 µs
before: three runs each, at the same time, on a busy 32-core machine. A lighter future of our own was not built, because
`concurrent.futures.wait` and `asyncio.wrap_future` would not accept it.
