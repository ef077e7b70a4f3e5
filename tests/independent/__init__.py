"""A black-box fault test with stock Kafka clients. It shares no code with `forklog verify`."""
