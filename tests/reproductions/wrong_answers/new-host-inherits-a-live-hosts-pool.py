"""Two machines have one firmware UUID, as a vendor's boards or cloned VMs may, and no card with an address of its own.
The first is up, and in the pool "bank". When the second joins with `--label pool=public`, it is taken for the first one renamed,
though that is still attached under another boot id. It silently lands in "bank", and a drain gives it the bank's VM.
With --control the UUIDs differ."""

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

UUID = "03000200-0400-0500-0006-00070008000"


def join(c, name, uuid, *flags):
    c.run("certs", "--dir", c.dir + "/certs", "--role", "host", name)
    c.add_machine(name, "host-0")
    c.set_command(name, [*(word.replace("host-0", name) for word in c.program(name)["command"]), *flags])
    c.describe_machine(name, uuid, "boot-of-" + name)
    c.start(name)
    c.await_host(name, "UP")


def main():
    with Fleet("--hosts", 1) as c:
        join(c, "host-1", UUID + "9")
        c.run("host", "label", "host-1", "--set", "pool=bank")
        c.run("vm", "create", "db", "--on", "host-1", *SMALL)
        join(c, "host-2", UUID + ("8" if CONTROL else "9"), "--label", "pool=public")
        c.say("drain", "host-1")
        c.say("host", "show", "host-2")
        c.say("vm", "list")
        assert c.hosts()["host-1"] == "UP"
        return c.json("host", "show", "host-2")["spec"]["labels"]["pool"] != "public"


finish(main)
