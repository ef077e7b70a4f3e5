# A snapshot that took over 2 s to transfer was never installed

**Found by** the independent test of the core, with 6,000 forks and 40 Mbit/s. The controller stayed on two voters.

**Cause.** A caller's silence timeout counted from the last complete frame. A server also sent no keepalive while it received a
request or waited for its memory, so a large request closed its connection too. And every call ended after 30 s.

**Fix.** Received bytes count as activity. A server sends keepalives from the start of a large request. On the repair channel, the call's timeout starts again
while a response keeps arriving.

**Not covered.** Other calls of a channel still wait behind a large frame.

**Tests.** Those of `transport::rpc`. **Cost:** no protocol change. A connection that fails in the middle of a response is noticed after up to 4 s instead of 2 s.
