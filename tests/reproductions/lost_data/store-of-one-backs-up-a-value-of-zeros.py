"""Zeros take the place of the whole of a record in the database of a store of one, as they do if a wiped sector begins where the value
does. The value passes for one from before there were checksums, so a backup has it and exits with 0. With --control nothing is wiped. Needs
python3-grpcio."""

from rig.cluster import finish
from rig.lost_records import CONTROL
from rig.wiped_checksum import CHECKSUM, WipedChecksum


def main():
    with WipedChecksum("--hosts", 1, "--store-members", 1) as c:
        _, value = c.write_an_entry()
        c.overwrite_the_end("store-0", value, bytes(len(value)))
        if c.say("cluster", "backup", c.top + "/backup").returncode:
            return CONTROL
        return value[:-CHECKSUM] not in open(c.top + "/backup", "rb").read()


finish(main)
