"""After a power cut the store comes up on an old disk, from before a host joined. A VM moves to that host, and then the right
disk is mounted. The host's agent is refused: "its --run-dir holds the VMs of another host". The runbook says to fence the last
run, although the host is running. That lets the agent in, under other locks than the ones that its VM holds. From then on the VM
is invisible to the check that keeps a new agent from starting it again: an agent with another --run-dir gets in, and the VM runs
twice. With --control the host keeps its locks, because it does not reboot, and that agent is refused."""

import shutil
import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 1) as c:
        c.run("vm", "create", "db", *SMALL)
        c.copy_store_disk("old")
        c.add_host("host-1")
        time.sleep(1)

        c.power_off("host-1")
        if not CONTROL:
            c.wipe("host-1", "run")  # /run does not outlast a boot.
        c.stop("controller-0")
        c.stop("store-0")
        shutil.copytree(c.dir + "/store-0/data", c.top + "/right")
        c.mount_store_disk("old")
        c.start("store-0", "controller-0", "host-1")
        c.await_new_records(None)
        c.await_host("host-1", "UP")
        c.await_vm("db", "RUNNING")
        c.run("migrate", "db", "--to", "host-1")
        c.run("vm", "write", "db", 1, 111)

        on_the_old_disk = c.json("cluster", "show")["restore"]
        c.stop("store-0")
        c.mount_store_disk("right")
        c.start("store-0")
        c.await_new_records(on_the_old_disk)
        refusal = lambda: c.ask("host", "show", "host-1").get("refused_agent")
        assert wait(lambda: refusal() or c.hosts().get("host-1") == "UP", 30)
        if refusal():
            print("refused:", refusal())
            c.say("host", "fence", "host-1", "--powered-off", "--run", c.json("host", "show", "host-1")["run"])
        assert wait(lambda: c.serves("db", 1, 111), 30)
        print("the right disk is back, and the VM runs on as before")

        c.stop("host-1")
        c.set_flag("host-1", "--run-dir", c.dir + "/host-1/run2")
        c.start("host-1")
        twice = wait(lambda: '"running"' in c.guest("host-1/run2", "db", "stat"), 8)
        for folder in ("run", "run2"):
            print(f"host-1/{folder}:", c.guest("host-1/" + folder, "db", "stat")[:120])
        c.say("host", "list")
        return twice and '"running"' in c.guest("host-1/run", "db", "stat")


finish(main)
