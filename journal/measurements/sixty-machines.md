# The full load on sixty machines

**Question.** What are production's p99, the share of agent tasks done and the replay rate at 1.5 GB/s on 60 storage nodes, with replay nodes and an object store?
What happens at that peak when a machine is slow, a machine goes silent, or a zone is lost, and do recorders find a violation? If p99 is above 30 ms, which ingest meets it, and what does the relay get?
One host cannot tell: it has neither the cores nor the network. A rehearsal on 13 machines comes first, to find the defects of the plan at a tenth of the cost.
