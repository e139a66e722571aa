"""A VM runs, and its agent is moved into a new pid namespace, as a container has. The agent opens the pid that the VM noted, which
means nothing there, and keeps trying. In time a second VM gets that pid. The agent now takes that process for the first VM's. When
the first VM is deleted, it kills the second, and the first runs on. With --control, the agent stays in the first VM's namespace.
Needs root, for the namespaces."""

import os
import subprocess
import sys

from rig.cluster import alive, finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Fleet("--hosts", 1) as c:
        c.run("vm", "create", "old", *SMALL)
        noted = c.vm_pid("host-0", "old")
        enter = []
        if not CONTROL:
            container = subprocess.Popen(["unshare", "--pid", "--kill-child", "--mount-proc", "sleep", "300"])
            c.undo.append(container.kill)
            init = wait(lambda: open(f"/proc/{container.pid}/task/{container.pid}/children").read().split(), 10)[0]
            enter = ["nsenter", "--pid", "--mount", "--target", init, "--wd=" + c.dir + "/host-0"]
        c.set_command("host-0", enter + c.program("host-0")["command"])
        c.restart_agent("host-0")
        c.run("vm", "create", "first", *SMALL)
        if not CONTROL:
            # As if that many processes had come and gone.
            subprocess.run([*enter, "sh", "-c", f"echo {noted - 1} > /proc/sys/kernel/ns_last_pid"], check=True)
        before = set(c.pids("baton-vm"))
        c.run("vm", "create", "db", *SMALL)
        (db,) = set(c.pids("baton-vm")) - before
        assert CONTROL or c.vm_pid("host-0", "db") == noted, "something else took the pid"
        c.await_vm("old", "RUNNING")
        c.say("vm", "delete", "old", "--timeout", "10s")
        killed = wait(lambda: not alive(db), 3)
        c.say("vm", "list")
        print(f"db's process was killed: {killed}; the deleted VM runs on:", c.runners("old"))
        return killed or c.runners("old")


if sys.argv[-1] != "inside":
    # The shell reaps orphans, as init would.
    namespaces = "--net", "--pid", "--fork", "--kill-child", "--mount-proc"
    shell = "bash", "-c", '"$@"; exit $?', "bash"
    os.execvp("unshare", ["unshare", *namespaces, *shell, sys.executable, *sys.argv, "inside"])
finish(main)
