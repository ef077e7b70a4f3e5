# Fewer fetch responses

At 25,000 one-record batches a second, production's threads took over half of a node's CPU time.
