"""A host dies and is fenced. Eighteen hosts have free slots but no free memory. One has plenty, and holds more VMs than
they do. The dead host's VM is offered to sixteen of the full ones, and then stays down on the last of them for good.
Needs root. With --control only three are full."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL, MEDIUM, Fleet, hosts
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 20) as c:
        c.run("vm", "create", "db", "--on", "host-0", *MEDIUM)
        c.run("vm", "create", "other", "--on", "host-19", *SMALL)
        c.use_up_memory(hosts(1, 3 if CONTROL else 18))
        c.power_off("host-0")
        c.await_host("host-0", "UNREACHABLE")
        c.run("host", "fence", "host-0", "--powered-off", *c.run_of("host-0"))
        running = wait(lambda: c.runners("db"), 60)
        print("within 60 s of the fence it runs on:", running)
        if not running:
            c.say("vm", "list", "--state", "failed")
            c.run("migrate", "db", "--to", "host-19")
            print("sent to host-19 by name, it runs on:", c.runners("db"))
        return not running


finish(main)
