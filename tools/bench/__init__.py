"""Runs the benchmarks, keeps every run's figures, and draws a report from them."""
