"""A guest writes faster than the link carries, so KVM's vCPU has to be throttled. It moves, and is unharmed."""

from lab.cluster import baton
from lab.guests import a_guest, show, unharmed
from lab.scenario import check, gist, say


def main() -> None:
    with a_guest(21, "host-0", words="fill=24 hot=24 dirty=65536") as name, unharmed(21):
        limits = "--pause-budget 3s --deadline 5m --max-guest-loss 5m".split()
        say(gist(baton("migrate", name, "--to", "host-1", *limits, timeout=400)))
        say(tally := show("migration", name)["tally"])
        assert int(tally["guest_lost_us"]) > int(tally["pause_us"]), "it was never throttled"


check(main)
