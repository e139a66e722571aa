"""Two hosts share a rack's cap. One sends a VM whose device regrows at under two thirds of that host's half, so it catches up in
about 14 s. But once it has sent its initial state twice, its host counts as idle and gets an eighth of the cap. It then never catches
up, and fails at its deadline. With --control each host has half of that rate as a cap of its own."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 4) as c:
        device = ("--devices", 1, "--initial", "16MiB", "--regrow", "1200KiB", "--regrow-every", "500ms")
        c.run("vm", "create", "trainer", "--on", "host-0", *SMALL, *device)
        c.run("vm", "create", "big", "--on", "host-1", "--memory", "512MiB")
        if CONTROL:
            for host in ("host-0", "host-1"):
                c.run("host", "set", host, "--cap", "32Mbit/s")
        else:
            c.run("rack", "set", "rack-0", "--cap", "64Mbit/s")
        c.run("migrate", "big", "--to", "host-3", "--no-wait", "--deadline", "10m")
        assert wait(lambda: c.json("migration", "list")[0]["state"] == "RUNNING", 20)
        done = c.conclude("migrate", "trainer", "--to", "host-2", "--deadline", "60s", timeout=100)
        assert done.returncode in (0, 1)
        return done.returncode == 1


finish(main)
