"""A migration's source loses its power, and is fenced, so the VM resumes on another host. `baton migrate` and `baton migration explain`
say that it "stays on" the host that is powered off. With --control, the migration is cancelled instead, and that is true."""

import re

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--load", "60s")
        command = c.in_background("migrate", "db", "--to", "host-1")
        assert wait(lambda: c.ask("migration", "show", "db").get("state") == "RUNNING", 20)
        if CONTROL:
            c.run("migration", "cancel", "db")
        else:
            c.power_off("host-0")
            c.run("host", "fence", "host-0", "--powered-off", *c.run_of("host-0"))
        said = command.communicate(timeout=60)[0]
        c.await_vm("db", "RUNNING")
        said += c.say("migration", "explain", "db").stdout
        print("db runs on", c.runners("db"))
        return bool(set(re.findall(r"stays on (host-\d)", said)) - set(c.runners("db")))


finish(main)
