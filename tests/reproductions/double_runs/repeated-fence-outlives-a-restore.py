"""A host is powered off, and the operator fences its run while no controller can be reached. The command exits with 5, and says
which flags make it safe to repeat. The host is powered on and resumes its VM, and the store is restored from a backup in which the
dead run is the latest. The command is then repeated as it advised, while the host's agent is down. The advice has no etag, so the
repeat reads a new one, and the old word is taken. The VM is listed as missing, and `vm recover` starts it again. With --control
there is no restore, and the repeat is refused."""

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
        word = ("host", "fence", "host-0", "--powered-off", *c.run_of("host-0"))
        first = c.say(*c.via(wire.address), *word, "--timeout", "1s")
        assert first.returncode == 5
        advice = first.stderr.split("To repeat the change safely, add ")[1].split()

        c.start("host-0")
        assert wait(lambda: c.serves("db", 1, 111), 30), "it did not resume"
        c.stop("host-0")
        if not CONTROL:
            c.restore("backup")
            c.await_host("host-1", "UP")
        assert c.say(*word, *advice).returncode in (0, 4), "the repeat never arrived"
        if wait(lambda: c.vm_state("db") == "MISSING", 3):
            c.say("vm", "recover", "db")
        return c.runs_twice("db", 5)


finish(main)
