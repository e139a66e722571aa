"""No fault. A VM needs 11 s at its host's declared and capped rate, and the deadline is 6 s: in scale, 640 GiB at 25 Gbit/s with
the default of 2 minutes. The dry run says that it would move. The drain copies half of it twice, and leaves it behind.
With --control the deadline is long enough."""

from rig.cluster import finish
from rig.everyday import CONTROL, Fleet


def main():
    drain = ("drain", "host-0", "--deadline", "60s" if CONTROL else "6s")
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "trainer", "--on", "host-0", "--memory", "128MiB")
        c.run("host", "set", "host-0", "host-1", "--link-rate", "100Mbit/s", "--cap", "100Mbit/s")
        promised = c.conclude(*drain, "--dry-run").returncode == 0
        moved = c.conclude(*drain).returncode == 0
        print(
            "MiB sent by each migration:",
            [int(m["tally"]["sent_bytes"]) >> 20 for m in c.json("migration", "list") if "tally" in m],
        )
        return promised and not moved


finish(main)
