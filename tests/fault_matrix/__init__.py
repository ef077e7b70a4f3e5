"""Stock Kafka producers under faults. README.md describes the checks and the commands."""
