"""docs/cli.md: "a try that arrives late undoes nothing that was done after the command was given". `migration cancel db` is given over
a link that is down. That migration completes, and an operator then drains the VM's new host. When the link returns, the command
takes the name for the drain's migration, and cancels that. With --control, the operator moves the VM with `migrate` instead."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        wire = Wire(c.state()["controllers"][0])
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1, "--load", "4s")
        first = c.json("migrate", "db", "--no-wait")["name"]
        wire.cut()
        waiting = c.in_background(*c.via(wire.address), "migration", "cancel", "db")
        c.run("migration", "watch", first)
        c.run(*(("migrate", "db") if CONTROL else ("drain", "host-1")), "--no-wait")
        assert wait(lambda: c.json("migration", "show", "db")["name"] != first, 10)
        later = c.json("migration", "show", "db")["name"]
        assert waiting.poll() is None
        wire.heal()
        print(f"$ baton migration cancel db\n{waiting.communicate(timeout=40)[0]}-> exit {waiting.returncode}")
        completed = c.run("migration", "watch", later, check=False).returncode == 0
        time.sleep(1)
        c.say("drain", "list")
        return not completed


finish(main)
