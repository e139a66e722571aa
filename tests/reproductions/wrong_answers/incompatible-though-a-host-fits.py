"""The only other host with a VM's devices is cordoned for a few seconds, as any host is while it is rebooted. A drain calls
the VM `incompatible` at once, and never tries it again. It runs on for another 15 s with that host empty, up and
uncordoned, and then ends INCOMPLETE, saying that no host offers the devices. With --control the third host has those
devices too, and is full: the same cordon then only delays the VM."""

import json
import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 3, "--models", "a1,b1") as c:
        c.stop("host-2")
        state = c.state()
        command = next(p for p in state["programs"] if p["name"] == "host-2")["command"]
        if "--control" not in sys.argv:
            command[:] = [word.replace("a1", "c1") if word in ("a1", "a1,b1") else word for word in command]
        command[command.index("--slots") + 1] = "1"
        json.dump(state, open(c.dir + "/cluster.json", "w"))
        c.start("host-2")
        assert wait(lambda: c.ask("host", "show", "host-2").get("spec", {}).get("vm_slots") == 1, 20)
        devices = ("--devices", 1, "--initial", "64KiB")
        c.run("vm", "create", "slow", "--on", "host-0", "--memory", "16MiB", *devices, "--model", "b1", "--load", "20s")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, *devices, "--model", "a1")
        c.run("host", "cordon", "host-1", "--reason", "a reboot")
        drain = c.json("drain", "host-0", "--no-wait")["name"]
        time.sleep(4)
        c.run("host", "uncordon", "host-1")
        assert c.ask("drain", "show", drain)["state"] == "RUNNING"
        assert wait(lambda: c.ask("drain", "show", drain)["state"] != "RUNNING", 60)
        c.say("drain", "show", drain)
        left = c.runners("db") == ["host-0"]
        if left:
            assert c.say("migrate", "db").returncode == 0, "it really cannot move"
        return left


finish(main)
