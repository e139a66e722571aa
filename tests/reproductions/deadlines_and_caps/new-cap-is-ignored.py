"""An operator caps a host at 8 Mbit/s and, once that is confirmed, moves a VM off it. The migration starts at the link's
full rate, since the attempt is pushed to the host at once and the cap only with the next heartbeat. Nor does the host make
up for it. docs/promises.md: a cap "holds within 10% over any 3 s"; docs/limits.md admits a quarter of a second, and the
journal 1.31 times the cap. With --control the migration starts 2 s after the cap was set."""

import sys
import time

from rig.cluster import finish, wait
from rig.site_events import Site

CAP = 8e6 / 8


def main():
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", "--memory", "256MiB")
        worst = 0
        for _ in range(6):  # A heartbeat may happen to come between the two commands.
            host = c.ask("vm", "show", "db")["host"]
            c.run("host", "set", host, "--cap", "0")
            time.sleep(1.5)
            c.run("host", "set", host, "--cap", "8Mbit/s")
            time.sleep(2 if "--control" in sys.argv else 0)
            began = time.monotonic()
            name = c.json("migrate", "db", "--no-wait")["name"]
            time.sleep(3)
            sent = int(c.ask("migration", "show", name).get("tally", {}).get("sent_bytes", 0))
            times = sent / (CAP * (time.monotonic() - began))
            print(f"{sent / 1e6:.1f} MB in the first 3 s: {times:.1f} times the cap")
            worst = max(worst, times)
            c.run("migration", "cancel", name, check=False)
            assert wait(lambda: c.ask("vm", "show", "db")["state"] == "RUNNING", 10)
        return worst > 2


finish(main)
