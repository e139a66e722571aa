"""NFS is mounted with nocto. `baton storage check` passes it, since each racer refreshes the folder's cache by creating
a file there before it looks. But a destination is told for 30 s or more that its new claim is absent, so the guest is
paused for 5 s again and again, and does not move. The check should refuse the mount. With --control the mounts have
NFS's default caching."""

from lab.cluster import MOUNT, baton, remount
from lab.guests import SLOW, a_guest
from lab.machines import on
from lab.nfs import check_passes
from lab.scenario import CONTROL, finish, gist


def main() -> bool:
    options = "vers=4.2" if CONTROL else "vers=4.2,nocto"
    remount(options)
    try:
        with a_guest(34, "host-0") as name:
            moved = baton("migrate", name, "--to", "host-1", *SLOW, "--max-guest-loss", "15s", check=False, timeout=400)
            print(gist(moved, 5), flush=True)
            if "does not name the copy" not in on("host-1", f"journalctl -u baton-host | grep {name}").stdout:
                assert moved.returncode == 0, "it failed for another reason"
                return False
        return check_passes(options)
    finally:
        remount(MOUNT)


finish(main)
