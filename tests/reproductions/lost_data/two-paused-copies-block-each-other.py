"""The store is restored twice, and each time a handover has left a paused copy of one VM. The VM runs nowhere, and only the later
copy has its last confirmed write. Baton refuses to adopt either copy, because the other "may hold a newer one; adopt or end that
one", and refuses to recover the VM. The only step that it accepts is to end a copy, for good, and it does not say which. An operator
who goes down the list and does as told ends the later one. With --control there is one restore, and the later copy is adopted."""

import os
import re
import signal
import time

from rig.cluster import alive, finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.allow_holding("host-1", "host-2")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        c.backup("backup")
        with c.handover_held("db", to="host-1"):
            os.kill(c.program("host-0")["pid"], signal.SIGKILL)
        assert wait(lambda: c.serves("db", 1, 111), 20)
        if not CONTROL:
            c.restore("backup")
            # The record names host-0, whose agent is down, so it follows this copy only on an operator's word.
            assert wait(lambda: c.run("vm", "adopt", "db", "--on", "host-1", check=False).returncode == 0, 20)
            assert wait(lambda: c.serves("db", 1, 111), 20)
        c.await_host("host-2", "UP")
        c.run("migrate", "db", "--to", "host-2")
        c.run("vm", "write", "db", 1, 222)
        later = c.vm_pid("host-2", "db")
        with c.handover_held("db", to="host-1"):
            c.power_off("host-1")
        c.restore("backup")
        c.start("host-0", "host-1")
        assert wait(lambda: set(c.hosts().values()) == {"UP"}, 30)
        time.sleep(3)
        assert not c.runners("db")
        c.say("vm", "list")

        # The first copy in the list, and then whichever Baton points to.
        host, tried = "host-0", []
        while host not in tried:
            tried.append(host)
            done = c.say("vm", "adopt", "db", "--on", host)
            if done.returncode == 0:
                break
            host = next(iter(re.findall(r"host-\d", done.stderr)), "host-2")
        else:
            if c.say("vm", "recover", "db").returncode != 0:
                c.say("vm", "end", "db", "--on", tried[1])
                time.sleep(3)
                c.say("vm", "adopt", "db", "--on", tried[0])
        assert wait(lambda: c.runners("db"), 20), "it does not run"
        print("the later copy is alive:", alive(later))
        return c.say("vm", "read", "db", 1).stdout.strip() != "222"


finish(main)
