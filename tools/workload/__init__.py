"""Runs a workload file against real processes and checks every promise. docs/runner.md is the guide."""

from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]


class CannotRun(Exception):
    """The file is invalid, or this machine lacks something: exit status 2. The message says which key, or what."""
