"""Of 60 hosts in 30 racks, the eight whose names come first lose power and are fenced. They are a majority of the voters, so
their VM never resumes, and no VM on a sound host can move. With --control the last eight are lost."""

import time

from rig.cluster import finish, wait
from rig.everyday import CONTROL, Fleet, hosts
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 60, "--racks", 30, "--slots", 4) as c:
        time.sleep(20)  # The voters are chosen meanwhile.
        names = sorted(hosts(0, 59))
        lost = names[-8:] if CONTROL else names[:8]
        c.run("vm", "create", "victim", "--on", lost[0], *SMALL)
        c.run("vm", "create", "bystander", "--on", names[30], *SMALL)
        for host in lost:
            c.power_off(host)
        for host in lost:
            c.fence(host)
        moved = c.conclude("migrate", "bystander", "--deadline", "15s").returncode == 0
        resumed = wait(lambda: not c.vms_down(), 20)
        print("down:", c.vms_down())
        return not (moved and resumed)


finish(main)
