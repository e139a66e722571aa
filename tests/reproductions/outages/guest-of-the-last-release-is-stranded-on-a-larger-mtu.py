"""A guest that 0.3.0 booted at an MTU of 1500 moves once to a host with 9000. The dry run says that it can leave again, and it cannot.

Trigger: every program is upgraded, and the guest still has its baton-qemu of 0.3.0 when it makes its first move.

What happens: the record says that it needs 1500. But the old process sent no levels, so the new one takes it to need 9000, and
each destination turns it down in the pause, after a whole copy.

With --control the guest is booted after the upgrade.
"""

import signal

import support.cluster
from rig.cluster import finish
from rig.qemu_guests import CONTROL
from rig.split_hosts import say, split_cluster
from support.cluster import eventually
from support.real_guests import Guest
from support.releases import programs_of
from support.store import edit_command, logged
from support.upgrade import upgrade_control_plane

RELEASE = "76e21036"
NEW, OLD = support.cluster.PROGRAMS, programs_of(RELEASE)
SETTINGS = ("--pause-budget", "5s", "--deadline", "20s")


def upgrade_all(cluster):
    support.cluster.PROGRAMS = NEW
    upgrade_control_plane(cluster)
    for host in ("host-0", "host-1", "host-2"):
        cluster.kill(host, signal.SIGTERM)
        edit_command(
            cluster, host, lambda old: [NEW / "baton-host" if each.endswith("/baton-host") else each for each in old]
        )
        before = logged(cluster, host, '"message":"attached"')
        cluster.start_only(host)
        eventually(lambda: logged(cluster, host, '"message":"attached"') > before, f"{host} to attach")


def shows():
    support.cluster.PROGRAMS = OLD
    with split_cluster([1500, 9000, 1500]) as (cluster, _, _):
        if CONTROL:
            upgrade_all(cluster)
        Guest(cluster, "web", "--nic", "br0").stat()
        if not CONTROL:
            upgrade_all(cluster)
        cluster.run("migrate", "web", "--to", "host-1", *SETTINGS)
        dry_run = say(cluster, "drain", "host-1", "--dry-run", *SETTINGS).returncode
        drain = say(cluster, "drain", "host-1", *SETTINGS).returncode
        say(cluster, "migration", "list")
        print("Attempts:", [each["attempts"] for each in cluster.json("migration", "list")])
        return dry_run != 0 or drain != 0


finish(shows)
