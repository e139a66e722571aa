"""What simulator seed 94160910 points at. A VM runs from a stale copy, and a version before 0.3 has set its good journal
aside. Two operators see that, and both run `baton vm recover db --earlier-journal`, as the runbook says. The first mends
it, and the guest confirms a new write. The second also exits with 0: it ends the good copy, and starts the VM from the
bad journal again. The call names no journal, so nothing can tell that it is out of date. (Both journals are kept, and a
third call would bring the write back, but nobody is told.) With --control only the first operator acts."""

import glob
import shutil
import struct
import sys
import time

from rig.checksums import put_request
from rig.cluster import finish, pb, unpb, wait
from rig.site_events import SMALL
from rig.store_members import Stores

HEADER, CHECKSUM = 16, 12


def set_journal_aside(c):
    """Moves it from the storage into the store, where 0.1.0 kept it. The VM then has an empty one."""
    call = lambda method, request: wait(lambda: c.store_call(c.addresses()[0], "KV/" + method, request), 30)
    c.power_off("host-0")
    c.stop("controller-0")
    [folder] = glob.glob(c.dir + "/storage/vms/db/guest-*")
    part = open(folder + "/1", "rb").read()
    while part:
        end = HEADER + struct.unpack_from("<I", part)[0]
        entry, part = part[HEADER:end], part[end:]
        assert call("Put", put_request(b"journal/db/0/%020d" % unpb(entry)[2], entry))
    shutil.rmtree(folder)
    record = unpb(unpb(call("Range", pb(f1="state/vm/db")))[2])[5][:-CHECKSUM]
    assert call("Put", put_request(b"state/vm/db", record + pb(f36=1, f37=0)))
    c.start("controller-0", "host-0")
    assert wait(lambda: c.serves("db", 1, 0), 40)


def main():
    with Stores("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        assert c.guest("host-0/run", "db", "write 1 111") == "ok"
        set_journal_aside(c)
        assert c.guest("host-0/run", "db", "write 1 666") == "ok"  # It stands for the copy that is not wanted.

        seen = c.etag_of("db")
        c.run("vm", "recover", "db", "--earlier-journal", *seen)
        assert wait(lambda: c.serves("db", 1, 111), 20)
        assert c.guest("host-0/run", "db", "write 2 222") == "ok"
        if "--control" not in sys.argv:
            for flags in (seen, ()):
                c.say("vm", "recover", "db", "--earlier-journal", *flags)
        time.sleep(3)
        assert wait(lambda: c.guest("host-0/run", "db", "read 2").startswith("ok"), 20)
        print("slot 2, confirmed as 222, reads", c.guest("host-0/run", "db", "read 2"))
        if not c.serves("db", 2, 222):
            return True

        for slot, value in ((1, 666), (2, 222)):
            c.run("vm", "recover", "db", "--earlier-journal", *c.etag_of("db"))
            if not wait(lambda: c.serves("db", slot, value), 20):
                return True


finish(main)
