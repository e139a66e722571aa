"""Any account can take so many locks that one reading of /proc/locks takes seconds. The first agent after a restore reads it six
times before it attaches, and its guests' writes wait for that. No refusal is shown. So as to disturb nothing else on this
machine no locks are taken: the agent's /proc/locks is a pipe, which gives the true list after a second."""

import contextlib
import glob
import os
import threading
import time

from rig.cluster import finish, wait
from rig.lost_records import Fleet
from rig.site_events import SMALL

PROMISED_S = 3
READING_S = 1
READINGS = 6


def has_the_list_open(pid):
    for descriptor in glob.glob(f"/proc/{pid}/fd/*"):
        with contextlib.suppress(OSError):
            if os.readlink(descriptor) == "/proc/locks":
                return True
    return False


def serve_slowly(c, pipe, readings):
    while True:
        with contextlib.suppress(OSError), open(pipe, "w") as reader:
            readings.append(time.monotonic())
            time.sleep(READING_S)
            wait(lambda: has_the_list_open(c.program("host-0")["pid"]), 20)
            reader.write(open("/proc/locks").read())
        # Or the next list would be taken for more of this one.
        wait(lambda: not has_the_list_open(c.program("host-0")["pid"]), 20)


def main():
    with Fleet("--hosts", 1) as c:
        c.run("vm", "create", "db", *SMALL)
        c.backup("backup")
        c.stop("host-0")
        c.restore("backup")
        pipe, readings = c.top + "/locks", []
        os.mkfifo(pipe)
        threading.Thread(target=serve_slowly, args=(c, pipe, readings), daemon=True).start()
        sandbox = ["unshare", "--mount", "sh", "-c", f'mount --bind {pipe} /proc/locks && exec "$@"', "sh"]
        c.set_command("host-0", sandbox + c.program("host-0")["command"])
        began = time.monotonic()
        c.start("host-0")
        assert wait(lambda: c.serves("db", 1, 0), 90)
        took = time.monotonic() - began
        print(f"a write was confirmed {took:.1f} s after the agent's start, and {len(readings)} readings")
        # This needs a rollback to have been ruled out. The next agent then has no use for the list.
        c.run("vm", "create", "web", *SMALL)
        c.restart_agent("host-0")
        assert len(readings) <= READINGS, f"{len(readings)} readings in all"
        return took > PROMISED_S


finish(main)
