"""An import starts the guest on a host of another storage, from a file there that only has its disk's name.

Trigger: plain use. The cluster has two storages. The domain's disk, db.raw, is in the folder of images of one,
which --images names. The other has an older db.raw that no VM has used, such as a copy from a rehearsal.

What happens: nothing compares --images with the storage of any host, though storage-id lies beside it. The spec has
only the name, and the VM goes to any host. The import says "is in the folder as db.raw", exits with 0, and tells the
operator to undefine the domain. The guest runs on the old disk. With no such file it is `failed` for good, since a VM
never leaves its storage. A mistyped --images does the same, and passes the dry run.

What should: the guest keeps its disks, and a file in the folder is "used where it is" (from-libvirt.md). It runs on a
host of that storage, or the import is refused.

With --control the import has --on, with a host of that storage.
"""

from rig.cluster import finish
from rig.qemu_guests import CONTROL
from support.cluster import baton
from rig.imports import bootable, disk, domain, first_boot, say, site


def main():
    with site() as at:
        cluster, second = at.cluster, at.old / "second"
        second.mkdir()
        baton("storage", "create", second, "--cluster-id", (cluster.dir / "storage/cluster-id").read_text().strip())
        (second / "images").mkdir(exist_ok=True)
        cluster.set_flag("host-1", "--storage-dir", str(second))
        cluster.restart("host-1")
        assert len({host["storage"]["id"] for host in cluster.json("host", "list")}) == 2

        # Whichever host is preferred, it is the wrong one for one of these.
        folders = (at.images, second / "images")
        for name, host, own, other in (("db", "host-0", *folders), ("web", "host-1", *reversed(folders))):
            bootable(other / f"{name}.raw", "BOOTED the old copy")
            text = domain(disk(bootable(own / f"{name}.raw", "BOOTED its own disk")), name=name)
            done = say(cluster, "vm", "import", "-", "--images", own, *(("--on", host) if CONTROL else ()), input=text)
            if done.returncode in (2, 4) and not CONTROL:
                continue
            booted = first_boot(cluster, name)
            print(f"On {cluster.host_of(name)}: {booted}")
            if booted != "BOOTED its own disk":
                return True
            cluster.run("vm", "delete", name)
        return False


finish(main)
