"""After a restore, a host is listed as `up` from the moment that it attaches, before it has said which VMs it runs. Here it is
on a slow path, and is cut off at that moment. The operator makes both of the runbook's checks: `VMs not found` is not falling,
and every host is up. `baton vm recover` is accepted, and the VM runs twice. With --control the host is not cut off."""

import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        wire = Wire(c.state()["controllers"][0])
        c.set_flag("host-1", "--controllers", wire.address)
        c.restart_agent("host-1")
        c.backup("backup")
        c.run("migrate", "db", "--to", "host-1")
        c.run("vm", "write", "db", 1, 222)

        wire.cut()
        c.restore("backup")
        c.await_vm("db", "MISSING")
        not_found = c.json("cluster", "show")["vms_not_found"]
        time.sleep(3)
        wire.delay = 0.15
        wire.heal()
        end = time.monotonic() + 30
        while c.hosts().get("host-1") != "UP" and time.monotonic() < end:
            pass
        time.sleep(3) if CONTROL else wire.cut()

        hosts, still_not_found = c.hosts(), c.json("cluster", "show")["vms_not_found"]
        print("hosts:", hosts, "| VMs not found:", not_found, "and 3 s later", still_not_found)
        if set(hosts.values()) == {"UP"} and still_not_found == not_found:
            c.say("vm", "recover", "--all")
        twice = c.runs_twice("db", 5)
        wire.heal()
        time.sleep(6)
        c.say("vm", "list")
        c.say("vm", "read", "db", 1)
        return twice


finish(main)
