"""Runs benchmarks on several machines. See "Several machines" in docs/measurements/benchmark.md."""
