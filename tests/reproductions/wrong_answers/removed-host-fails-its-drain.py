"""Two hosts are drained by one command. One is dead, and is fenced and removed while the other is being emptied. The drain finishes,
and every host is safe or fenced, but the command exits with 1, and says that hosts "have been undrained, and may take VMs again".
Nobody undrained any. With --control, the dead host is fenced and not removed."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 4) as c:
        c.run("vm", "create", "slow", "--on", "host-0", *SMALL, "--devices", 1, "--load", "10s")
        c.power_off("host-3")
        c.await_host("host-3", "UNREACHABLE")
        drain = c.in_background("drain", "host-0", "host-3")
        assert wait(lambda: c.ask("drain", "list"), 10)
        c.run("host", "fence", "host-3", "--powered-off", *c.run_of("host-3"))
        if not CONTROL:
            c.run("host", "remove", "host-3")
        assert drain.poll() is None, "the drain was over too soon"
        print(drain.communicate(timeout=60)[0], "-> exit", drain.returncode)
        return drain.returncode != 0


finish(main)
