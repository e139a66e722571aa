"""A store that comes and goes "may cost time". In a cluster that was once restored, a controller that has started must first count 6 s in which hosts
could call. If its store is away for 2 s in every 3, it never counts any. Every host is up and has reported, and other changes go through, but `vm create`
waits for as long as that lasts, and then says that no controller answered. With --control, the cluster was never restored."""

import time

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        if not CONTROL:
            c.backup("backup")
            c.restore("backup")
        c.run("vm", "create", "web", *SMALL, "--timeout", "30s")
        c.restart("controller-0")
        c.await_vm("web", "RUNNING")
        create = c.in_background("vm", "create", "db", *SMALL, "--timeout", "50s")
        cordon = c.in_background("host", "cordon", "host-2", "--reason", "a repair", "--timeout", "50s")
        while create.poll() is None:
            with c.frozen(c.pids("etcd")[0]):
                time.sleep(2)
            time.sleep(0.9)
        print(f"{create.stdout.read()}-> exit {create.returncode}; the cordon's exit: {cordon.wait(60)}")
        return create.returncode != 0


finish(main)
