"""A machine dies, is fenced, and is replaced by another under the same name. A VM moves there. The old machine is repaired and
switched on; its agent is refused, and keeps asking. Then a backup from before the replacement is restored, and the old machine gets
the name. The host is `up`, the VM is `missing`, and Baton says of the machine that runs it: "If this is a clone, give it a name and
a certificate of its own". Every host is up, so the operator recovers the VM as the runbook says, and it runs twice, although Baton
hears the refused agent twice a second. With --control the old machine stays off."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.power_off("host-1")
        c.await_host("host-1", "UNREACHABLE")
        c.run("host", "fence", "host-1", "--powered-off", *c.run_of("host-1"))
        c.describe_machine("host-1", uuid="a", boot="1")
        c.start("host-1")
        c.await_host("host-1", "UP")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)

        c.power_off("host-1")
        c.await_host("host-1", "UNREACHABLE")
        c.run("host", "fence", "host-1", "--powered-off", "--run", c.json("host", "show", "host-1")["run"])
        c.backup("backup")
        c.add_machine("host-1-new", as_host="host-1")
        c.describe_machine("host-1-new", uuid="b", boot="2")
        c.start("host-1-new")
        c.await_host("host-1", "UP")
        c.run("migrate", "db", "--to", "host-1")
        assert c.guest("host-1-new/run", "db", "write 1 222") == "ok"
        if not CONTROL:
            c.describe_machine("host-1", uuid="a", boot="3")
            c.start("host-1")
            assert wait(lambda: c.ask("host", "show", "host-1").get("refused_agent"), 20)

        with c.frozen(c.program("host-1-new")["pid"]):  # It loses the race for the name.
            c.restore("backup")
            wait(lambda: c.hosts().get("host-1") == "UP", 6)
        time.sleep(8)
        c.say("host", "list")
        print("refused:", c.json("host", "show", "host-1")["refused_agent"])
        c.say("vm", "list")
        if set(c.hosts().values()) == {"UP"}:
            c.say("vm", "recover", "--all")
        return c.runs_twice("db", 5)


finish(main)
