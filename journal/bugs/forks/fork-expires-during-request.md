# Forks expired during a request, and under promotions

**Found by** the independent test of forks (the stream and the promotion), and by reading the code (the rest).

**Symptom.** A fork with a lease of 5 s expired 7 s into a slowly read HTTP stream. One that only received promotions expired with the
promoted records. A slowly read Fetch response and a slowly sent HTTP append did the same.

**Cause.** Only the handler of a request held a `UseGuard`, and not the transfer before and after it. A promotion resolves the
parent with `revalidate`, which renews nothing, so that children do not keep the ancestors that they follow alive.

**Fix.** `access/src/fork_uses.rs` lists the forks of a request. The HTTP caller holds their guards until the response body ends, and one
during the upload. A Kafka connection holds them while it writes a response or reads a large request. A promotion reports
`UsedForks::ParentOf`, which the controller resolves, so it also counts on a node that cannot resolve the child.

**Tests.** `tests/forks/test_fork_uses.py`.

**Cost.** `ParentOf` takes protocol version 5. Below it, a promotion only stops the lease clock while it runs. Speed was not measured.
