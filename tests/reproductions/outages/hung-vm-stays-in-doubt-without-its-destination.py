"""A VM's process hangs in its pause, and the destination loses power. An operator cancels the migration and restarts the VM, which then stays
in doubt, though no grant was ever sent. With --control the destination comes back."""

import os
import signal

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.allow_holding("host-1")
        c.run("vm", "create", "web", "--on", "host-0", *SMALL)
        c.run("vm", "write", "web", 1, 111)
        open(c.points + "/destination-paused", "w").close()
        c.run("migrate", "web", "--to", "host-1", "--no-wait", "--pause-budget", "20s")
        with c.runner.accept()[0]:
            os.kill(c.vm_pid("host-0", "web"), signal.SIGSTOP)
            c.power_off("host-1")
        assert wait(lambda: "does not answer" in c.ask("vm", "show", "web").get("waiting_for", ""), 60)
        c.run("migration", "cancel", "web", "--no-wait")
        c.run("vm", "restart", "web", "--no-wait")
        if CONTROL:
            c.start("host-1")
        runs_again = wait(lambda: c.guest("host-0/run", "web", "read 1") == "ok 111", 30)
        c.say("vm", "show", "web")
        return not runs_again


finish(main)
