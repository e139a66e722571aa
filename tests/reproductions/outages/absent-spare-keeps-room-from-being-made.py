"""An empty spare host is switched off. Then another host dies, and is fenced. Its VM fits on no host that is up, but would once one
small VM had been moved aside. No room is made, since the spare's room counts as being on its way, and the VM stays down for that
unrelated host, for up to 30 minutes. Room should be made at once. With --control the spare is cordoned before it is switched off."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL, hosts
from rig.maintained_fleet import Maintained


def main():
    with Maintained("--hosts", 7, "--memory", "16MiB") as c:
        for host in hosts(0, 4):
            c.run("vm", "create", "web-of-" + host, "--on", host, "--memory", "8MiB")
        c.run("vm", "create", "db", "--on", "host-5", "--memory", "16MiB")
        if CONTROL:
            c.run("host", "cordon", "host-6", "--reason", "a spare")
        c.power_off("host-6")
        c.await_host("host-6", "UNREACHABLE")
        c.power_off("host-5")
        c.fence("host-5")
        if wait(lambda: c.runners("db"), 30):
            return False
        c.say("vm", "list", "--down")
        c.say("migration", "list")
        c.say("host", "cordon", "host-6", "--reason", "a spare")
        assert wait(lambda: c.runners("db"), 20), "something else keeps it down"
        print("db was down for 30 s, and ran as soon as the spare was cordoned:", c.places())
        return True


finish(main)
