"""The NFS service restarts while a guest is being copied, so its pause would fall in the server's period of grace."""

from lab.cluster import baton
from lab.commands import until
from lab.guests import SLOW, a_guest, clock, unharmed
from lab.machines import SERVER, on
from lab.scenario import check, gist, say


def main() -> None:
    with a_guest(25, "host-1", words="fill=24") as name, unharmed(25):
        before = clock(25).ahead_s
        baton("migrate", name, "--to", "host-2", *SLOW, "--no-wait")
        until("copying begins", lambda: "copying" in baton("migration", "list").stdout, 60)
        on(SERVER, "systemctl restart nfs-server")
        say(gist(baton("migration", "watch", name, timeout=400), 4))
        # Its clock stands still while it does.
        assert before - clock(25).ahead_s <= 30, "the guest has stood still for three times its budget"


check(main)
