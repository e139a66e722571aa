"""A guest writes faster than the link carries, so KVM's vCPU has to be throttled. It moves, and is unharmed."""

from lab.cluster import baton
from lab.guests import a_guest, show, unharmed
from lab.scenario import check, say


def main() -> None:
    with a_guest(21, "host-0", words="fill=24 hot=24 dirty=65536") as name, unharmed(21):
        limits = "--pause-budget 3s --deadline 5m --max-guest-loss 5m".split()
        say(baton("migrate", name, "--to", "host-1", *limits, timeout=400).stdout)
        say(show("migration", name))


check(main)
