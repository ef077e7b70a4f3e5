# Stock clients on machines

**Question.** On [twelve machines](twelve-machines.md), librdkafka missed 30 ms, Java was not measured, and the generators lacked cores.
What sets p99 for both clients: the generators, the commit, the requests in flight, the leaders of a consumer, or the pacing of fetches?
One host cannot tell, since its packets cost neither a round trip nor a tunnel's CPU time. Six servers with the same load for each suffice to compare variants.
