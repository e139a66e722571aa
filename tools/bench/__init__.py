"""Runs the benchmarks, keeps every run's figures, and draws docs/results.md from them."""
