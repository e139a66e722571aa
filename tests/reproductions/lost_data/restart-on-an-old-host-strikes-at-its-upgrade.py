"""`baton vm restart` is given for a VM whose host still runs 0.1.0, under upgraded controllers.

The call is accepted, the old agent ignores it, and the command fails. The order stays in the record, and ends the VM whenever
its host's agent is upgraded. It should be refused or carried out at once: an upgrade stops no VM.
With --control the host is upgraded before the command.
"""

import time

from rig.cluster import finish
from rig.half_upgraded import CONTROL, old_hosts, upgrade_host

RELEASE = "dec5fe2"


def main():
    with old_hosts() as cluster:
        cluster.run("vm", "create", "db", "--on", "host-0", "--memory", "4MiB")
        if CONTROL:
            upgrade_host(cluster, "host-0")
        done = cluster.run("vm", "restart", "db", status=None)
        time.sleep(2)
        before = cluster.vm_processes("host-0")
        assert before
        upgrade_host(cluster, "host-0")
        time.sleep(4)
        after = cluster.vm_processes("host-0")
    print(f"process {before} before the upgrade, {after} after; exit {done.returncode}: {done.stderr.strip()}")
    return before != after


finish(main)
