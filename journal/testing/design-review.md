# Design review

A model that had not written the code reviewed the workspace before release 0.1. It checked that dependencies
point one way, that each file has one job, that no logic stands twice, that no code or switch is unused, and that
names use technical terms. No change was meant to alter behaviour, apart from the wording of messages. Their effect
on speed was not measured.

## Method

| Part | How it was reviewed |
| --- | --- |
| `api`, `cli`, `client`, `launcher`, `verify`, `http` | The sources were read in full. |
| `server` | Read, except for most of the Kafka handlers. |
| `core`, `isolation`, `bench`, `simulator` | Read in part. |
| The other crates, the tests and the Python package | Only the searches below. |
| Everything | Searches for repeated runs of four or more lines, long functions, the first word of each function name, a list of all words in the code, unused dependencies and settings, and broken links and anchors. |

The compiler does not report an unused `pub` item. So in a copy of the workspace, every public method and field
outside the simulator's two crates was made private to its crate, and made public again where the build failed.
After 17 builds, the compiler listed 12 items that no binary uses. Counting identifiers had missed 8 of them,
because other items have the same names.

The search for repeated lines reported 158 pairs of six or more lines. Nearly all were signatures, field lists and
constants. Most of the repeated logic below was found by reading, because its copies differed in their text.

## Changes

| Finding | Change |
| --- | --- |
| The pacer of replica moves repeated the arithmetic of the quotas' rate limiter. | One `RateLimiter`. The `Pacer` of `isolation` stays, since it follows the probe schedule and makes up for late timers. |
| The server queried readable offsets, the prefixes of all partitions, and resolved fork points in two places each. | One function for each, in `operations/src/forks/points.rs`. |
| The `fork.*` configs were built in `api`, in `client` and in `cli`. | All use `ForkRequest::to_configs`. |
| Two macros and three hand-written matches unwrapped an administration response. | One `execute_admin!`, in `api`. |
| `NodeState`, the traffic class, the JSON form of bytes, the signal listener, the check of a healthy shard and the constructor of a policy error each stood twice. | One of each. |
| No tool set the client's `request_shape` or `use_fetch_sessions`. | Removed, with three unread fields and three functions that only tests or an example called. |
| Files had several jobs: the controller's requests and "security", topics, startup, peer RPC, segment "upkeep", connection limits, node settings, and four files of the tools. | Split. |
| Eight functions of 64 to 99 lines had separable steps. | Split. |
| Everyday words and metaphors, such as duties, upkeep, home, rival, obstacle, mature and "for good". | Replaced with technical terms. |
| `insecure`, `max_protocol_version` and `fork.promote.enable` did not say why they are off. | They do. |

The crates' dependencies already matched the table in [Architecture](../../docs/internals/architecture.md#crates), and every node
setting is read.

Reading also found a defect, since fixed: a fork's tail was created before its first batch was checked, so a refused
batch left an empty tail that the `tails` quota never counted.

## Left as it is

| Finding | Reason |
| --- | --- |
| `verify` builds its own Produce, Fetch and offset requests beside those of `client`. | It records the raw fields of each single attempt, such as the offset in an error reply, which the client discards. |
| `bench`, `verify` and `tests/independent` each have a workload and a checker. | `bench` checks a stream at full rate without a history. `verify` checks real-time order in a stored history, and the simulator runs that same code. The third is independent on purpose. |
| The dispatchers of Kafka requests, administration requests and catalog commands have 80 to 120 lines, and so has `open_node`. | Each is one exhaustive match, or one list of constructors. |
| Some other functions have 70 to 90 lines, among them `start_produce`, `handle_fetch` and the connection's loop. | They are on the latency path, and this review measured no speed. |
| `replication` depends on `core` and `kafka`. | It takes only the membership types, the encoding and the frame buffers. Two more crates would cost more than they clarify. |
| The modules of `server` call each other through `Node`. | Requests between nodes go in both directions. The state machines are in `core`, which knows none of them. |
| Eight public methods, such as `Connection::produce`, have callers only in tests. | Those tests are in other crates. |
| Two Python test modules each have a three-line function that runs the binary, and four identifiers in the replication host and the pacing and fetch code keep everyday words. | Not done. |
