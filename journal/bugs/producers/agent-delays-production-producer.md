# Agent delays production producer (open)

**Found by** a model-written tester of the fixes: `agent_delays_production_producer`. A fix after release 0.4 caused it.

**Symptom.** An agent requests producer IDs on many connections. A new producer of production waits for seconds.

**Cause,** by reading. Both share each shard's 128 IDs a second.

**Fix to try.** Reserve a share of them for production. It was not built.
