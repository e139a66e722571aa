"""`baton migration watch` is following all migrations when its controller freezes, or its connection goes dark. Two other
controllers carry on, and every other command moves to them, but the watch's stream has no deadline and no keepalive. It stays
silent for good, with no error, while migrations end. With `--control`, the controller is killed instead."""

import contextlib
import os
import signal
import subprocess
import sys

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 2, "--controller-count", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("migrate", "db")
        seen = lambda: open(c.top + "/watch").read()
        watch = subprocess.Popen(
            [
                "baton",
                "migration",
                "watch",
                "--json",
                "--controllers",
                ",".join(c.state()["controllers"]),
                "--certs",
                c.dir + "/certs/operator-local",
            ],
            stdout=open(c.top + "/watch", "w"),
        )
        first = c.program("controller-0")["pid"]
        try:
            assert c.flag("controller-0", "--listen") == c.state()["controllers"][0] and wait(seen, 10)
            os.kill(first, signal.SIGKILL if sys.argv[1:] == ["--control"] else signal.SIGSTOP)
            name = c.json("migrate", "db", "--timeout", "30s")["name"]
            told = wait(lambda: name in seen() or watch.poll() is not None, 75)
            print(name, "completed, and the watch", "said so" if told else "has said nothing 75 s later")
            return not told
        finally:
            watch.kill()
            with contextlib.suppress(ProcessLookupError):
                os.kill(first, signal.SIGCONT)


finish(main)
