"""A host is powered off, and the operator says so, in the words of the runbook's "A handover in doubt": `baton host fence HOST
--powered-off`. The operator's own link is down for a few seconds, so the command repeats the call. Meanwhile the host is powered
on, and resumes its VM. The call then fences the new run, which Baton lists as up. The VM is started on another host, and runs
twice until the agent, which has stalled for a moment, hears of it. With --control the command names the run, and is refused."""

import time

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        c.power_off("host-0")
        c.await_host("host-0", "UNREACHABLE")
        wire = Wire(c.state()["controllers"][0])
        wire.cut()
        run = c.run_of("host-0") if CONTROL else ()
        fence = c.in_background(*c.via(wire.address), "host", "fence", "host-0", "--powered-off", *run)
        time.sleep(1)

        c.start("host-0")
        assert wait(lambda: c.serves("db", 1, 111), 10), "it did not resume"
        with c.frozen(c.program("host-0")["pid"]):
            wire.heal()
            print("the command:", fence.communicate(timeout=30)[0].strip(), "-> exit", fence.returncode)
            twice = c.runs_twice("db", 3)
        assert not CONTROL or fence.returncode == 4, "the fence was not refused"
        return twice


finish(main)
