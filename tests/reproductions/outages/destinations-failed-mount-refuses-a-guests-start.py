"""The mount of a migration's destination goes away in precopy, and the source claims a real guest for both ends. The guest
is then stopped by force and started again. The destination has dropped its copy, which never ran, and tells the store so before it
can write that end to the storage. So the source, whose mount is sound, is refused its claim, and the guest is down until the other
host's mount is mended. The note says that the destination "may be running it", and to start its agent, which is up, or to fence
it; it says nothing of a mount. docs/design.md says that no claim is refused while the records are right and fences are true.
With --control the mount stays."""

from rig.cluster import finish, wait
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest


def newest_claim(cluster, vm):
    claims = [each for each in (cluster.dir / "storage" / "vms" / vm).iterdir() if each.name.isdigit()]
    return max(claims, key=lambda each: int(each.name)).read_text()


def main():
    with cluster_with_images("--hosts", "2") as (cluster, _):
        mount = cluster.dir / "mount"
        mount.symlink_to(cluster.dir / "storage")
        cluster.set_flag("host-1", "--storage-dir", str(mount))
        cluster.restart("host-1")
        guest = Guest(cluster, "db")
        guest.stat()
        cluster.run("host", "set", "host-0", "--cap", "120Mbit/s")
        cluster.run("migrate", "db", "--to", "host-1", "--no-wait")
        assert wait(lambda: '"phase":"precopy"' in (cluster.dir / "host-1" / "log").read_text(), 20)
        if not CONTROL:
            mount.unlink()
        assert wait(lambda: '"host-1"' in newest_claim(cluster, "db"), 20)
        cluster.run("vm", "stop", "db", "--force")
        cluster.run("vm", "start", "db", "--no-wait")
        runs = wait(lambda: guest.shown()["state"] in ("RUNNING", "MIGRATING"), 25)
        print(cluster.run("vm", "show", "db").stdout)
        if not runs:
            print(cluster.run("host", "list").stdout)
            mount.symlink_to(cluster.dir / "storage")
            print(
                "it runs once host-1's mount is mended:",
                wait(lambda: guest.shown()["state"] in ("RUNNING", "MIGRATING"), 15),
            )
        return not runs


finish(main)
