"""controller.toml says `fleet_limit = 1`, with an underscore. The controller says nothing, and runs with the default of 5,000.
The agent and the command line refuse a key that they do not know. With --control it is `fleet-limit`."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "web", "--count", 3, "--on", "host-0", *SMALL, "--devices", 1, "--load", "60s")
        c.start_from_file("controller-0", "fleet-limit = 1\n" if CONTROL else "fleet_limit = 1\n")
        assert wait(lambda: c.ask("host", "list") or c.log("controller-0", "fleet_limit"), 20)
        if c.log("controller-0", "fleet_limit"):
            return False
        for vm in range(3):
            c.run("migrate", f"web-{vm}", "--no-wait")
        running = lambda: len(c.json("migration", "list", "--state", "running"))
        assert wait(running, 20)
        wait(lambda: running() > 1, 5)
        print("migrations under way:", running())
        return running() > 1


finish(main)
