"""A dry run waits 4 s for each host whose storage hangs, even a spare one that it does not need. The command line allows each of three
controllers 2 s, and then 4 s, and by then its 15 s are over. So while one mount hangs anywhere, `baton drain --dry-run` exits with 5 and says
that no controller answered, though all are well and the VM can move. That breaks the promise of a true dry run.
With --control, the mount does not hang."""

import signal
import time

from rig.heavy_load import CONTROL, Loaded
from rig.cluster import finish
from rig.site_events import SMALL


def main():
    with Loaded("--hosts", 4, "--controller-count", 3) as c:
        path, client = c.mount_storage("spare")
        c.add_hosts(["spare"], path)
        c.await_host("spare", "UP")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        assert c.say("drain", "host-0", "--dry-run").returncode == 0
        if not CONTROL:
            client.send_signal(signal.SIGSTOP)
        began = time.monotonic()
        rehearsed = c.run("drain", "host-0", "--dry-run", check=False, timeout=90)
        print(
            f"After {time.monotonic() - began:.0f} s, exit {rehearsed.returncode}: {rehearsed.stdout}{rehearsed.stderr}"
        )
        assert c.say("host", "list").returncode == 0, "the controllers really do not answer"
        assert c.say("migrate", "db", "--to", "host-1").returncode == 0, "the VM cannot move"
        return rehearsed.returncode != 0


finish(main)
