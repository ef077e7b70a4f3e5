"""Runs benchmarks on several machines. See "Plans" in benchmarks/README.md."""
