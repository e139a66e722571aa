"""A lost storage is replaced exactly as storage.md says: an empty folder, `storage create --replaces`, and then a restart of each agent.
A VM whose migration was waiting for the storage never confirms a write again, cannot move, and stays down once its host is fenced.

It breaks "the steps for replacing a storage work as written" (storage.md), and "a VM starts within a few seconds once the cause is gone".
The old agents go on as soon as the folder has its id, and sign their claims with the number of their registration on the lost storage.
The new agents register as number 1, and take a claim with a higher number for proof that the list of runs is damaged.
With --control no migration is waiting.
"""

import time

from rig.storages import CONTROL, HOSTS, create_storage, quiet_cluster, restart_agent, say, shown
from rig.cluster import finish, wait
from support.cluster import SMALL


def main():
    with quiet_cluster() as cluster:
        cluster.run("vm", "create", "db", "--on", "host-0", *SMALL)
        cluster.run("vm", "write", "db", 1, 111)
        # As after one upgrade, or one reboot.
        storage_id = [restart_agent(cluster, host) for host in HOSTS][0]["id"]

        storage = cluster.dir / "storage"
        storage.rename(cluster.dir / "lost")
        storage.mkdir()
        if not CONTROL:
            cluster.run("migrate", "db", "--to", "host-1", "--no-wait", "--pause-budget", "5s")
        create_storage(cluster, storage, "--replaces", storage_id)
        # The operator logs in to the hosts.
        wait(lambda: not shown(cluster, "vm", "db")["migration"], 20)
        time.sleep(2)
        for host in HOSTS:
            restart_agent(cluster, host)

        written = say(cluster, "vm", "write", "db", 2, 222, "--timeout", "20s").returncode == 0
        say(cluster, "vm", "list")
        owner = cluster.host_of("db")
        cluster.crash(owner)
        cluster.fence(owner)
        runs = lambda: (vm := shown(cluster, "vm", "db"))["state"] == "RUNNING" and vm["host"] != owner
        restarted = wait(runs, 25)
        say(cluster, "vm", "list")
        print(f"It confirmed a write: {written}. It restarted after {owner} was fenced: {bool(restarted)}")
        return not written or not restarted


finish(main)
