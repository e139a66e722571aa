"""An agent has adopted a VM, and is frozen. The VM dies, its folder is cleaned away, and another process gets its id. When the agent runs
again it cannot open the VM's lock, takes that for a lock that is held, and kills the other process's group. With --control the folder stays."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Fleet("--hosts", 1) as c:
        c.run("vm", "create", "db", *SMALL)
        c.restart_agent("host-0")
        c.await_vm("db", "RUNNING")
        pid = c.vm_pid("host-0", "db")
        with c.frozen(c.program("host-0")["pid"]):
            os.kill(pid, signal.SIGKILL)
            assert wait(lambda: not os.path.exists(f"/proc/{pid}"), 10)
            if not CONTROL:
                time.sleep(0.5)
                c.wipe("host-0", "run/db")
            # A thread of the cluster may take the id first.
            for _ in range(20):
                Path("/proc/sys/kernel/ns_last_pid").write_text(str(pid - 1))
                stranger = subprocess.Popen(["sleep", "100"], start_new_session=True)
                c.undo.append(stranger.kill)
                if stranger.pid == pid:
                    break
                time.sleep(0.1)
        assert wait(lambda: c.runners("db"), 30), "the VM did not resume"
        return stranger.poll() is not None


if sys.argv[-1] != "inside":
    # The shell reaps orphans, as init would.
    namespaces = "--net", "--pid", "--fork", "--kill-child", "--mount-proc"
    shell = "bash", "-c", '"$@"; exit $?', "bash"
    os.execvp("unshare", ["unshare", *namespaces, *shell, sys.executable, *sys.argv, "inside"])
finish(main)
