"""Two hosts of three are off, and the controller restarts. A creation must now wait for the voters, and has words that say so. But the command
says that no controller answered, and to check the addresses and certificates. With --control only one host is off."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.stop("controller-0")
        for host in ["host-1"] if CONTROL else ["host-1", "host-2"]:
            c.power_off(host)
        c.start("controller-0")
        assert wait(lambda: c.serves("db", 1, 0), 30)
        done = c.say("vm", "create", "web", "--on", "host-0", *SMALL)
        assert c.ask("cluster", "show"), "the controller does not answer"
        return done.returncode != 0 and "too few hosts" not in done.stderr


finish(main)
