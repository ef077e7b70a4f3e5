# Generated names

**Problem.** A script or an agent needs an unused name for each fork, and a retry must not create a second one.

| Option | Result |
| --- | --- |
| The catalog names a fork after its ID | Not measured. Kafka's CreateTopics is keyed by name, and a retry would need a stored request ID. |
| The sender generates a random suffix before its first attempt | Chosen for the command, MCP and Python. |
| The node derives the suffix from the caller and the request ID | Chosen for HTTP, where `curl` is the sender. |

MCP takes no idempotency key for a creation. Models choose keys such as `fork-1`, and unauthenticated agents share one principal,
so two of them would get the same fork. A repeated call creates a second fork instead, which expires.
