"""No fault. Four hosts of two slots hold one VM each, and a rollout has --max-hosts 2 --reserve 10%. With one host out, 25% of
the slots stay free; with two out, none. So it must take one host at a time. But while the first host's VM is on its way to
another, the rollout begins that very host too: the arriving VM is not counted among those that need room. The fleet is left
with no free slot. With --control the VMs are so placed that nothing is on its way when the second host is weighed."""

import time

from rig.cluster import finish, wait
from rig.everyday import CONTROL, hosts
from rig.maintained_fleet import Maintained

RESERVE = 10


def main():
    with Maintained("--hosts", 4, "--slots", 2) as c:
        for i, host in enumerate(hosts(0, 3)):
            c.run("vm", "create", f"web-{i}", "--memory", "16MiB", "--on", "host-1" if CONTROL and i == 0 else host)
        c.run("host", "set", *hosts(0, 3), "--cap", "50Mbit/s")
        c.say("rollout", "start", "kernel", "--all", "--max-hosts", 2, "--reserve", f"{RESERVE}%")
        at_rest = lambda states: "READY" in states and "EMPTYING" not in states
        for _ in range(2):
            assert wait(lambda: at_rest(c.steps("kernel").values()), 60), c.steps("kernel")
            time.sleep(1)
        c.say("rollout", "show", "kernel")
        c.say("host", "list")
        out = [host for host, state in c.steps("kernel").items() if state == "READY"]
        free = 2 * (4 - len(out)) - 4
        print(f"out of service: {out}; free slots: {free} of 8")
        return 100 * free / 8 < RESERVE


finish(main)
