"""As in bad-copy-founds-with-no-witness, but a client erases the very key that the bad erasure names, just before the power fails. The
joiner's log then seems to explain the erasure, so its copy founds the store, and the key that was really erased is back. To wait would be
right too. With --control no bit goes bad, and the store must serve. Needs python3-grpcio."""

from rig.bad_erasure import BadErasure
from rig.cluster import finish
from rig.lost_records import CONTROL


def main():
    with BadErasure("--hosts", 1, "--store-members", 3) as c:
        joiner = c.lose_the_leader_while_one_joins(then_erase=["key-3"])
        if not joiner:
            return CONTROL
        return c.has(joiner, "key-2", b"confirmed")


finish(main)
