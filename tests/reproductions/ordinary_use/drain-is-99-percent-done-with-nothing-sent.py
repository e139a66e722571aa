"""A drain's only destination has its migration port closed for a while. After a few refused attempts the drain says 99%, with
no byte sent. The figure never falls, so it says that all through the real copy too. With --control the port is open."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL, Fleet


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", "--memory", "64MiB")
        c.run("host", "set", "host-0", "--cap", "10Mbit/s")
        if not CONTROL:
            c.close_migration_port(["host-1"])
        drain = c.json("drain", "host-0", "--no-wait")["name"]
        sent = lambda: 100 * int(c.ask("migration", "show", "db").get("tally", {}).get("sent_bytes", 0)) / (64 << 20)
        shown = lambda: c.json("drain", "show", drain)["percent_done"]
        wait(lambda: shown() > 5, 30)
        print(f"the drain says {shown():.0f}%, and {sent():.0f}% has been sent")
        c.configure(["host-1"], "--advertise", c.flag("host-1", "--listen"))
        assert wait(lambda: sent() > 10, 40)
        print(f"later it says {shown():.0f}%, and {sent():.0f}% has been sent")
        return shown() > sent() + 30


finish(main)
