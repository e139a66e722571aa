"""The NFS server loses its power under a guest that writes. The guest waits, sees no error, and moves afterwards."""

from lab.cluster import baton
from lab.guests import SLOW, a_guest, unharmed
from lab.machines import SERVER, await_boot, power_off, power_on
from lab.scenario import check, gist, say


def main() -> None:
    with a_guest(22, "host-0", words="fill=4") as name, unharmed(22):
        power_off(SERVER)
        power_on(SERVER)
        await_boot(SERVER)
        say("the server is back")
        say(gist(baton("migrate", name, "--to", "host-1", *SLOW, timeout=400), 4))


check(main)
