"""Cluster control and Kafka clients for the tests."""
