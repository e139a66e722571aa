"""A host with a VM and a network card is given a mistyped name. The name is corrected, and the machine reboots. The mistyped name
lists an unrecorded copy for good, and cannot be removed, though the planner is said to know the machine by its first card.
With --control the VM dies in the same way, but the machine keeps its boot id."""

import os

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

UUID = "4c4c4544-0042-3010-8052-b4c04f564433"
BOOTS = ("11111111-1111-4111-8111-111111111111", "22222222-2222-4222-8222-222222222222")


def start_as(c, name):
    c.run("certs", "--dir", c.dir + "/certs", "--role", "host", name)
    c.set_flag("host-2", "--name", name)
    c.set_flag("host-2", "--certs", f"{c.dir}/certs/host-{name}")
    c.start("host-2")
    c.await_host(name, "UP")


def main():
    with Fleet("--hosts", 5) as c:

        def listed():
            return c.json("vm", "list", "--state", "unrecorded", "--host", "remaned")

        c.describe_machine("host-2", UUID, BOOTS[0])
        card = c.flag("host-2", "--machine-root") + "/sys/class/net/eth0"
        os.makedirs(card + "/device")
        for name, text in (("address", "3c:ec:ef:00:00:02"), ("addr_assign_type", "0"), ("type", "1")):
            open(f"{card}/{name}", "w").write(text + "\n")
        c.stop("host-2")
        c.await_host("host-2", "UNREACHABLE")
        c.run("host", "fence", "host-2", "--powered-off", *c.run_of("host-2"))
        start_as(c, "first")
        c.run("host", "label", "first", "--set", "pool=gold")
        c.run("vm", "create", "web", "--on", "first", *SMALL)

        c.stop("host-2")
        start_as(c, "remaned")
        assert wait(listed, 20)
        c.power_off("host-2")
        c.await_host("remaned", "UNREACHABLE")
        c.describe_machine("host-2", UUID, BOOTS[not CONTROL])
        start_as(c, "renamed")
        assert "gold" in c.run("host", "show", "renamed").stdout, "Baton does not know the machine by its card"
        swept = wait(lambda: not listed(), 15)
        c.say("vm", "list")
        c.say("host", "remove", "remaned")
        c.say("vm", "recover", "web")
        return not swept


finish(main)
