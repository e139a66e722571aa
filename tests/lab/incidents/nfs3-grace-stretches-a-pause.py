"""The NFSv3 service restarts while a guest is being copied. For its period of grace it serves reads, writes and syncs
but no locks, so the storage looks fast, the guest is paused, and QEMU hangs as it gives up its disk's locks. The guest
stands still until the grace ends, far beyond its budget. It should not be paused until then. With --control the service
is not restarted."""

from lab.cluster import baton
from lab.commands import until
from lab.guests import a_guest, boot_id, clock
from lab.machines import on
from lab.nfs import use_nfs
from lab.scenario import CONTROL, finish, gist

BUDGET_S = 5


def main() -> bool:
    use_nfs("3")
    with a_guest(31, "host-0", words="fill=24") as name:
        boot, before = boot_id(31), clock(31).ahead_s
        baton("migrate", name, "--to", "host-1", "--pause-budget", f"{BUDGET_S}s", "--deadline", "5m", "--no-wait")
        until("copying begins", lambda: "copying" in baton("migration", "list").stdout, 60)
        if not CONTROL:
            on("nfs", "systemctl restart nfs-server")
        print(gist(baton("migration", "watch", name, check=False, timeout=400), 4))
        assert boot_id(31) == boot, "the guest has booted again"
        # Its clock stands still while it does.
        lost = before - clock(31).ahead_s
        print(f"the guest has lost {lost} s")
        return lost > 3 * BUDGET_S


finish(main)
