"""A host is powered off, and the operator fences its run, over a link that is down. Meanwhile the host is powered on and resumes
its VM, and the store is restored from a backup in which the dead run is the latest. The fence then gets through, while the host's
agent is down. The VM is listed as missing, the runbook's checks pass, and `vm recover` starts it again. With --control there is no
restore, and the fence is refused."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        c.backup("backup")
        c.power_off("host-0")
        wire = Wire(c.state()["controllers"][0])
        wire.cut()
        word = ("host", "fence", "host-0", "--powered-off", *c.run_of("host-0"), "--timeout", "2m")
        fence = c.in_background(*c.via(wire.address), *word)
        time.sleep(1)

        c.start("host-0")
        assert wait(lambda: c.serves("db", 1, 111), 30), "it did not resume"
        c.stop("host-0")
        if not CONTROL:
            c.restore("backup")
            c.await_host("host-1", "UP")
        wire.heal()
        print("the fence:", fence.communicate(timeout=60)[0].strip(), "-> exit", fence.returncode)
        assert fence.returncode in (0, 4), "the fence never arrived"
        if wait(lambda: c.vm_state("db") == "MISSING", 3):
            c.say("vm", "recover", "db")
        return c.runs_twice("db", 5)


finish(main)
