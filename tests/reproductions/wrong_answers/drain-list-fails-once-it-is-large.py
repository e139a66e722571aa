"""docs/cli.md: `baton drain list` lists drains, and exit status 4 means "refused as things stand". The command line takes answers of
4 MiB at most, and the controller fills pages by count. A drain may name 50,000 hosts, and each answer repeats those names. After
twelve drains that each give 50,000 names (here one name over and over; three would do for 40,000 hosts with names of 35 letters), `baton drain list`,
the runbook's first step for a stuck drain, fails with 4 for everybody. With --control, there are six."""

import sys

from rig.cluster import finish
from rig.site_events import Site


def main():
    with Site("--hosts", 3) as c:
        for i in range(6 if "--control" in sys.argv else 12):
            c.run("drain", *[",".join(["host-0"] * 10_000)] * 5, "--reason", f"step {i}", "--no-wait")
        done = c.run("drain", "list", check=False)
        print(f"$ baton drain list   -> exit {done.returncode}\n{(done.stdout + done.stderr)[:300]}")
        return done.returncode != 0


finish(main)
