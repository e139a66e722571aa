"""docs/rollouts.md: when a change of rack brings a group together, "Baton moves one of the two VMs as soon as another host has room".
Three VMs of a group come to share a rack, and two other racks are empty. The first asks for a day's notice, and its move is queued.
The other two ask for none, yet they stay in one rack, with no move planned. With --control the last VM has the notice."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL, Fleet
from rig.site_events import SMALL

VMS = ["db-a", "db-b", "db-c"]


def main():
    with Fleet("--hosts", 5, "--racks", 5) as c:
        for i, vm in enumerate(VMS):
            c.run("vm", "create", vm, "--on", f"host-{i}", "--group", "db", "--spread", "racks", *SMALL)
        slow = VMS[-1 if CONTROL else 0]
        c.run("vm", "set", slow, "--notice", "24h")
        c.run("migrate", slow, "--no-wait")
        c.configure(["host-1", "host-2"], "--rack", "rack-0")
        rack_of = lambda vm: c.json("host", "show", c.json("vm", "show", vm)["host"])["spec"]["rack"]
        apart = wait(lambda: len({rack_of(vm) for vm in VMS if vm != slow}) == 2, 20)
        c.say("vm", "list")
        c.say("migration", "list")
        c.say("vm", "show", "db-b")
        return not apart


finish(main)
