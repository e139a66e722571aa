"""Runs the benchmarks, keeps every run's figures, and draws docs/results.md from them."""

from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
