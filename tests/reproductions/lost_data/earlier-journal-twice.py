"""What simulator seed 94160910 points at. After a rollback, a VM runs from a stale copy and its good journal has been set
aside. Two operators see that, and both run `baton vm recover db --earlier-journal`, as the runbook says. The first mends
it, and the guest confirms a new write. The second also exits with 0: it ends the good copy, and starts the VM from the
bad journal again. The call names no journal, so nothing can tell that it is out of date. (Both journals are kept, and a
third call would bring the write back, but nobody is told.) With --control only the first operator acts."""

import sys
import time

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        assert c.guest("host-0/run", "db", "write 1 111") == "ok"
        c.run("cluster", "backup", c.top + "/backup")
        assert c.guest("host-0/run", "db", "write 1 666") == "ok"  # It stands for the copy that is not wanted.
        c.lose_store_and_restore(c.top + "/backup")
        assert wait(lambda: c.serves("db", 1, 666) and c.ask("vm", "show", "db").get("state") == "RUNNING", 40)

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
        return not c.serves("db", 2, 222)


finish(main)
