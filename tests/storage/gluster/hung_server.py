"""hung_server.py CASE: what goes on while the server hangs. It stays hung until that has happened, so no case is timed."""

import contextlib
import os
import signal
import sys
from pathlib import Path

from gluster_rig import PATIENCE_S, FleetOnGluster, server_hung
from rig.cluster import has_ended, wait
from rig.site_events import SMALL


@contextlib.contextmanager
def hung_from(c, point, victim=None):
    """Migrates the VM. At that test point the server hangs, and the victim's agent is killed."""
    Path(c.points, point).touch()
    c.run("migrate", "db", "--to", "host-1", "--no-wait", "--pause-budget", "5s")
    with c.runner.accept()[0] as held, server_hung():
        if victim:
            pid = c.program(victim)["pid"]
            os.kill(pid, signal.SIGKILL)
            assert wait(lambda: has_ended(pid), PATIENCE_S)
        with contextlib.suppress(OSError):
            held.sendall(b"go\n")
        yield


def await_runner(c, host):
    assert wait(lambda: c.runners("db") == [host], PATIENCE_S), f"it runs on {c.runners('db')}"


def a_pause_does_not_begin(c):
    Path(c.points, "source-paused").touch()
    with server_hung():
        c.run("migrate", "db", "--to", "host-1", "--no-wait")
        assert wait(lambda: c.log("host-0", "shared storage") or c.log("host-1", "shared storage"), PATIENCE_S)
        assert c.guest("host-0/run", "db", "write 2 1") != "ok", "it confirmed a write that has no mark"
        assert c.runners("db") == ["host-0"]
        assert Path(c.points, "source-paused").exists(), "it paused"
        Path(c.points, "source-paused").unlink()
    await_runner(c, "host-1")
    assert wait(lambda: c.serves("db", 2, 1), PATIENCE_S)


def a_pause_ends_on_the_destination(c):
    with hung_from(c, "source-paused"):
        await_runner(c, "host-1")
        assert c.guest("host-1/run", "db", "write 2 1") != "ok", "it confirmed a write before it had claimed alone"


def a_pause_is_undone(c):
    with hung_from(c, "source-paused", victim="host-1"):
        await_runner(c, "host-0")
    c.start("host-1")


def a_failed_handover_waits(c):
    with hung_from(c, "destination-handover", victim="host-1"):
        c.restart_agent("host-1")
        assert not wait(lambda: c.runners("db"), 3), "it resumed with no claim"


def an_agent_stops_and_starts(c):
    with server_hung():
        c.in_background("vm", "create", "other", "--on", "host-0", *SMALL)
        assert wait(lambda: c.log("host-0", "shared storage"), PATIENCE_S)
        agent = c.program("host-0")["pid"]
        c.restart_agent("host-0")
        assert has_ended(agent) and c.runners("db") == ["host-0"]
    assert wait(lambda: c.runners("other"), PATIENCE_S)


with FleetOnGluster("--hosts", 2) as fleet:
    fleet.allow_holding("host-0", "host-1")
    fleet.run("vm", "create", "db", "--on", "host-0", *SMALL)
    fleet.run("vm", "write", "db", 1, 111)
    globals()[sys.argv[1]](fleet)
    assert wait(lambda: fleet.serves("db", 1, 111), PATIENCE_S)
