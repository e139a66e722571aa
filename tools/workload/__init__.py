"""Runs a workload file against real processes and checks every promise. workloads/README.md is the guide.

A run goes through these in order:

    load, schema    read the file, or name the key that is wrong
    plan            expands its groups into named hosts and VMs
    launch          makes a sandbox and a network (machine/), and the service's processes in them (fleet, hollow/)
    run             starts those, and sets clients/, faults/ and observers/ to work. All append to one `history`
    reference       adds the digests that VMs which never moved would have
    results         has checker/ judge the history, and writes history.jsonl and summary.json

On several machines, split/ takes the place of `launch`. With --plain-tcp, `plain_tcp` does.
"""

from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]


class CannotRun(Exception):
    """The file is invalid, or this machine lacks something: exit status 2. The message says which key, or what."""
