"""A joiner has copied the leader's bad erasure. The power fails before it has compared its copy, and the leader's disk is lost. The third
member's database has yet to take the erasure from its log, so it shows nothing wrong. The copy founds the store, and the wrong key is gone.
To wait would be right too. With --control no bit goes bad and that database is up to date, and the store must serve. Needs python3-grpcio."""

from rig.bad_erasure import BadErasure
from rig.cluster import finish
from rig.lost_records import CONTROL


def main():
    with BadErasure("--hosts", 1, "--store-members", 3) as c:
        joiner = c.lose_the_leader_while_one_joins()
        if not joiner:
            return CONTROL
        return not (c.has(joiner, "key-3", b"confirmed") and c.has(joiner, "last", b"on two disks"))


finish(main)
