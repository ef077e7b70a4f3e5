# Twelve machines with stock clients

**Question.** Few peers, rounds, partition blocks, fetch coalescing and broker aliases have no valid figure on separate machines.
What is p99 there now, against release 0.3 and the relay, and what sets it? One host cannot tell, since its packets cost neither a round trip nor a tunnel's CPU time.
