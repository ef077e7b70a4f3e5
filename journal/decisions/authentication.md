# Authentication and authorization

## Problem

Agents are not trusted, but a role was chosen by `client.id`, any client reached any fork, and the peer port
accepted anyone. Three constraints shape the fix: production must not need the controller, production threads
must not do handshakes, and the set of interfaces keeps growing, so a check in each handler would be forgotten.

None of the rejected options below was measured.

## Where users live

| Option | For | Against |
| --- | --- | --- |
| In the catalog, fetched on login like a fork | The map stays small. | A production client cannot reconnect while the controller is down, which is when it must. |
| Services in the map, agents in the catalog | Both of the above | Two paths for login, revocation and a change of role. |
| All in the cluster map (chosen) | One path. The map is already on every disk. | Every change sends all users to every node: about 330 bytes each, so the limit is 10,000. |

Branches are created hundreds of times a minute and need the controller anyway, so their credentials are in the
catalog. The first administrator is a node setting and not a catalog entry: it works before the cluster has
formed, and a lost password is a restart and not a recovery.

A node with an empty disk has no users yet. Java treats `SASL_AUTHENTICATION_FAILED` as fatal, so that node closes
the connection instead, which clients retry.

## Where authorization happens

Every name and topic ID becomes a target in `NameResolver::resolve`, which now takes the principal and the kind of access.
A branch's renaming happens there too, so the HTTP API, promotion and the consumer group protocol needed almost no
code for branches. Administration requests take an administrator unless they are on one list.

Two paths bypassed that call, and both were caches. Produce looked topics up in the map itself, and now authorizes
what it finds. A fetch session keeps its targets for the life of the connection. Instead of checking grants on each
fetch, any change of a user closes its connections.

Resolving a fork renews its lease before the answer is authorized. So a stranger who polled a name would have kept
the fork alive. A restricted principal's first lookup is now a read, and the renewal follows in a second round, only
if one is due.

## Closing connections

Cancelling the connection's task would have made every handler a cancellation point. A `select!` on a shared
notification takes a lock on each poll, which production would share with fork threads. The chosen wrapper makes
the stream itself fail: one atomic load and one waker registration for each read or write. One task sweeps all
connections, which also gives the idle timeout without a timer for each.

## SCRAM

The server needs an asynchronous lookup between the first two messages, for branches. SCRAM on `ring` is two small
state machines with that seam, tested against the example of RFC 7677 and against librdkafka and kafka-python, so
no SASL library is used.

PLAIN and HTTP tokens need PBKDF2 on the server, and HTTP would pay it on each request. A node remembers a keyed
digest of each password that it has verified. Misses run one at a time for each traffic class, off the shared
threads. Generated passwords alone would have allowed a fast hash, but operators keep passwords in vaults.

## TLS

rustls wraps the injected stream. Two of its properties mattered:

- It accepts plaintext while the ciphertext is still buffered. The connection loops write only while their queue is
  not empty, and cancel the write when a frame arrives, so the end of a response could have stayed unsent. A queue
  now counts as not empty until it is flushed.
- It reads 4 KiB at a time. A read-ahead of 64 KiB on the stack trades one copy for up to 15 system calls, and holds
  no memory while idle.

A wrong guess: `ureq`'s `rustls` feature was assumed to use `ring`. It added a second cryptography library, in C,
to every build, which showed only in a build log.
