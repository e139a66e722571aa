"""A backup is taken while a host is fenced. The host is repaired, and is given a VM. After a restore its agent is refused, and a
drain of it waits. The runbook says to make sure that no other machine has the name, and to fence it again. The drain then finishes
at once, before the agent has listed its VMs, and `baton drain` exits with 0 for a host that runs one. With --control, the drain
begins only once the host is up again."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.power_off("host-0")
        c.run("host", "fence", "host-0", "--powered-off", *c.run_of("host-0"))
        c.backup("backup")
        c.start("host-0")
        c.await_host("host-0", "UP")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.restore("backup")
        assert wait(lambda: c.ask("host", "show", "host-0").get("refused_agent"), 30), "its agent is not refused"
        c.say("host", "show", "host-0")

        if not CONTROL:
            drain = c.in_background("drain", "host-0")
            assert wait(lambda: c.ask("drain", "list"), 10)
        c.say("host", "fence", "host-0", "--powered-off", *c.run_of("host-0"))
        if CONTROL:
            c.await_host("host-0", "UP")
            drain = c.in_background("drain", "host-0")
        print(f"$ baton drain host-0\n{drain.communicate(timeout=60)[0]}-> exit {drain.returncode}")
        print("db runs on", c.runners("db"))
        return c.runners("db") == ["host-0"] and (
            drain.returncode == 0 or c.json("drain", "list")[0]["state"] == "FINISHED"
        )


finish(main)
