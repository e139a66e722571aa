"""docs/api.md: a drain is FINISHED when "every VM has left". A host's agent is down, and its VM runs on. The VM is deleted, which
has to wait for the agent. A drain of that host is FINISHED at once, and the VM goes on running there for as long as the agent is
away. With --control the VM is not deleted, and the drain waits."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.stop("host-0")
        if not CONTROL:
            c.in_background("vm", "delete", "db")
            c.await_vm("db", "DELETING")
        drain = c.json("drain", "host-0", "--no-wait")["name"]
        finished = lambda: c.ask("drain", "show", drain).get("state") == "FINISHED"
        if wait(finished, 5):
            print("the drain is FINISHED, and db runs on", c.runners("db"))
            return c.runners("db") == ["host-0"]
        c.start("host-0")
        assert wait(finished, 60), "the drain did not finish once the agent was back"


finish(main)
