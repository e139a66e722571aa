"""An agent has adopted a VM, so it is not that VM's parent. The agent is frozen, and the VM dies and is reaped. Another process, which
could be another agent's VM, gets its id. When the agent runs again it kills the dead VM's process group, which is now that process's.
With --control the other process has another id."""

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
            # A thread of the cluster may take the id first.
            for _ in range(20):
                Path("/proc/sys/kernel/ns_last_pid").write_text(str(30_000 if CONTROL else pid - 1))
                stranger = subprocess.Popen(["sleep", "100"], start_new_session=True)
                c.undo.append(stranger.kill)
                if CONTROL or stranger.pid == pid:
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
