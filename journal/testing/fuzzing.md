# Fuzzing

## Problem

A panic aborts the node, and agents are not trusted. Most parsers are private, and the stored formats are behind
checksums that no mutation passes.

## Choices

- **Private parsers** have entry points under `cfg(fuzzing)`. Making them public would have widened each crate's
  interface, and including their files by path breaks with every import.
- **Checksums** are computed by the harness. Turning them off under `cfg(fuzzing)` would have put a second behaviour
  into the code that ships.
- **Handlers** are reached through one simulated node that serves 500 inputs. Its seeds are the requests of the
  authorization matrix, in every version, so a new API gets both from one line.
- **AddressSanitizer** stays on although the parsers are safe Rust, because libFuzzer's limit on one allocation needs
  its hooks. Leak detection is off: it reported the `node` target's cluster, which outlives an input.

## Results

Each run took 10 minutes at low priority on a 32-core machine that was busy with builds, with a load average of up
to about 90. None panicked, hung or passed a memory limit.

| Target | Inputs |
| --- | --- |
| `segment_index` | 5,564,960 |
| `checkpoint` | 3,592,891 |
| `wal` | 2,245,414 |
| `peer_frame` | 1,378,435 |
| `subscription` | 638,085 |
| `admin_json` | 567,884 |
| `request` | 349,428 |
| `sasl` | 225,796 |
| `batch` | 67,890 |
| `config` | 45,390 |
| `node`, in two runs | 3,843 and 45,488 |

The `node` target is the slowest and covers the most code, so it needs hours on an idle machine.

Writing the targets found more than running them. A segment's index and blob map accepted positions whose sums
overflow, and an administration request could hold millions of empty strings, which one request then put into a
Raft entry. Both are now refused.

## HTTP, MCP and typed files

The `http` target calls the router of the simulated node. A cursor is Base64, which mutations rarely keep valid, so the
harness encodes it. In 5 minutes on one busy core, at optimization level 1, it ran 13,501 inputs without a finding.

The node's configuration, token, password, PEM and JSON files and the input of `produce` were also tried with other line
endings, blank lines and stray spaces. `server --check` accepted an empty key file, `produce --key-separator` stopped at
a blank line, and `--password-stdin` refused a trailing space; these are fixed. A lone CR still ends no line for
`produce`, because it can be part of a record.

## The chunk cache

`segment_index` also decodes the chunk cache's files. In 3 minutes each, from an empty corpus and without AddressSanitizer, it ran 5.4 million inputs and
`peer_frame` 8.7 million, without a finding. Objects' headers and manifests have no target yet.

## The parsers of release 0.4

`fuzz/` is a workspace of its own, so no check had noticed that `subscription` no longer compiled. Each run took 90 s on a busy machine, at optimization
level 1 and without AddressSanitizer. `http` now has seeds with edits, reruns, keyed appends and queries.

| Target | Inputs |
| --- | --- |
| `admin_json`, `request`, `checkpoint`, `object` | 1.3 to 1.7 million each |
| `peer_frame`, now also with catalog commands, link requests and branch points; `segment_index`; `subscription` | 0.7 million each |
| `batch`; `source_fetch`, a link's source | 151,201; 101,779 |
| `query`; `http`; `node` | 25,575; 13,051; 9,352 |

The only finding was in a target: `admin_json` expected a request without a name to survive a round trip, but an explicit empty name is refused by design.

Of 49 variants of an edits file, none was misread. An empty file created an unchanged fork, and is now refused.

With transactions, on `85a24a76`, all 15 targets ran for 100 s each in the same way, without a finding: `node` 25,357 inputs, `http` 31,611, `config` 65,892, `query` 99,479,
and the others 0.3 to 5.0 million.
