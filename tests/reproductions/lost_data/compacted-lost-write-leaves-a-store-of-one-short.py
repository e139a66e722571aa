"""The disk of a store of one loses one write of one page, at a revision that has been compacted. A backup exits with 0, but lacks the confirmed
key. And when the member restarts, it serves without the key and says nothing. With --control no write is lost. Needs python3-grpcio."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL
from rig.lost_write import LostWrite


def main():
    with LostWrite("--hosts", 1, "--store-members", 1) as c:
        c.cut_power("controller-0")
        key = c.lose_a_compacted_write("store-0")
        backed_up = c.say("cluster", "backup", c.top + "/backup").returncode == 0
        backup_is_wrong = key not in open(c.top + "/backup", "rb").read() if backed_up else CONTROL
        c.cut_power("store-0")
        c.start("store-0")
        assert wait(lambda: c.log("store-0", "damaged") or c.status("store-0"), 60)
        damage = c.log("store-0", "damaged")
        store_is_wrong = CONTROL if damage else not c.has("store-0", key, b"confirmed")
        print(f"{backup_is_wrong=} {store_is_wrong=}", *damage)
        return backup_is_wrong or store_is_wrong


finish(main)
