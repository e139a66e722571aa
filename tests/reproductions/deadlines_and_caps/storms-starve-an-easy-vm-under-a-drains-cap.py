"""Three hosts of a drain each send a VM whose device regrows far faster than the cap, and a fourth sends a plain VM that needs 9 s
of the whole cap. Hosts whose attempts all flood should count as idle under a cap. Under the drain's own cap they claim without limit
instead, and the plain VM takes over 80 s. With --control the same cap is on their rack, and it takes about 17 s."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL, Fleet, hosts
from rig.site_events import SMALL

STORM = ("--devices", 1, "--initial", "2MiB", "--bulk", "64MiB", "--regrow", "2MiB", "--regrow-every", "100ms")
CAP = ("--cap", "64Mbit/s")


def main():
    with Fleet("--hosts", 5) as c:
        for i in range(3):
            c.run("vm", "create", f"storm-{i}", "--on", f"host-{i}", *SMALL, *STORM)
        c.run("vm", "create", "easy", "--on", "host-3", "--memory", "64MiB")
        if CONTROL:
            c.run("rack", "set", "rack-0", *CAP)
        c.run("drain", *hosts(0, 3), "--at-once", "--parallel", 4, "--no-wait", *(() if CONTROL else CAP))
        moved = wait(lambda: c.json("vm", "show", "easy")["host"] == "host-4", 50)
        c.say("migration", "list")
        return not moved


finish(main)
