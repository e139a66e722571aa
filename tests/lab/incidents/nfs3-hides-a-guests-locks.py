"""On NFSv3 between Debian 12's kernels, one host is not told of the locks that a guest's QEMU holds on another, so a
second QEMU opens the same disk to write. Those locks are the only guard after a false fence, and `baton storage check`
passes such mounts. It should refuse them. With --control the mounts are NFSv4.2."""

from lab.commands import Done
from lab.guests import a_guest
from lab.machines import on
from lab.nfs import check_passes, use_nfs
from lab.scenario import CONTROL, finish, gist

SYSTEMS = "debian-12"


def main() -> bool:
    use_nfs("4.2" if CONTROL else "3")
    with a_guest(33, "host-0", disk="raw") as name:

        def second_writer(host: str) -> Done:
            return on(
                host, f"sudo -u baton-host qemu-io -f raw -c 'write 32M 4k' /mnt/baton/images/{name}.raw", check=False
            )

        assert "lock" in second_writer("host-0").stdout, "the guest's QEMU holds no lock"
        elsewhere = second_writer("host-1")
        print(gist(elsewhere))
        if elsewhere.returncode != 0:
            return False
    return check_passes("vers=3,lookupcache=positive")


finish(main)
