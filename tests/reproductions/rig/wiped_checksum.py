"""A store member whose disk has put other bytes where the checksum of a record was."""

import re

from rig.bad_erasure import BadErasure
from rig.cluster import pb, unpb, wait
from rig.lost_records import CONTROL
from rig.site_events import SMALL, key_of_note

CHECKSUM = 12


class WipedChecksum(BadErasure):
    def write_an_entry(self):
        """Returns its key and its value, and leaves no controller running."""
        self.run("vm", "create", "db", *SMALL)
        self.keep_notes(1)
        self.cut_power("controller-0")
        pair = unpb(unpb(self.ask("store-0", "KV/Range", pb(f1=key_of_note(1))))[2])
        return pair[1], pair[5]

    def overwrite_the_end(self, member, value, end):
        path = self.data(member) + "/live/member/snap/db"
        assert wait(lambda: value in open(path, "rb").read(), 30)
        with open(path, "r+b") as database:
            for found in [] if CONTROL else re.finditer(re.escape(value), database.read()):
                database.seek(found.end() - len(end))
                database.write(end)

    def backs_up_an_entry_that_ends_in(self, end):
        """Runs a store of one. True if a backup has the damage, or fails for no reason."""
        with self:
            _, value = self.write_an_entry()
            self.overwrite_the_end("store-0", value, end)
            if self.say("cluster", "backup", self.top + "/backup").returncode:
                return CONTROL
            return value[:-CHECKSUM] not in open(self.top + "/backup", "rb").read()
