# Replication in rounds

## Problem

At 25,000 one-record batches a second, the replication thread was 95% busy. It submitted whatever had arrived at each turn of its loop, so it
batched only by being saturated, and 17% of its time went into waking other threads.
