"""`baton host safe-to-reboot --label pool=a --label pool=b` exits with 0, and so does `baton drain` with those flags, although the
host of pool a is not cordoned and runs a VM: the command line silently drops all but the last value of a key. A label that no host
has is passed over in the same way when a host is named beside it, where a mistyped name or rack exits with 3. With --control,
only `--label pool=a` is given."""

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        for host, pool in (("host-0", "a"), ("host-1", "b")):
            c.set_flag(host, "--label", "pool=" + pool)
            c.restart_agent(host)
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        both = ("--label", "pool=a") if CONTROL else ("--label", "pool=a", "--label", "pool=b")
        typo = ("--label", "pool=a") if CONTROL else ("host-1", "--label", "pol=a")
        commands = ("drain", *both), ("host", "safe-to-reboot", *both), ("host", "safe-to-reboot", *typo)
        passed = [c.say(*command).returncode == 0 for command in commands]
        print("db runs on", c.runners("db"))
        return any(passed) and c.runners("db") == ["host-0"]


finish(main)
