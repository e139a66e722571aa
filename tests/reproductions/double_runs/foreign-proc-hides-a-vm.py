"""A VM runs, and its agent is moved into a pid namespace, where it still has the machine's /proc. It finds the VM there, and says
that all the host's processes are in its pid namespace. The next agent in that namespace has a /proc of its own, and another
--run-dir. It takes the VM's locks for a stranger's, gets in, and starts the VM again. With --control, the first agent there has a
/proc of its own too. Needs root, for the namespaces."""

import os
import signal
import subprocess

from rig.cluster import alive, finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def child_of(pid):
    children = wait(lambda: open(f"/proc/{pid}/task/{pid}/children").read().split(), 10)
    return int(children[0])


def main():
    with Fleet("--hosts", 1) as c:
        c.run("vm", "create", "db", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        agent = c.program("host-0")["command"]
        container = subprocess.Popen(["unshare", "--pid", "--kill-child", "sleep", "300"])
        c.undo.append(container.kill)
        enter = ["nsenter", "--pid", "--target", str(child_of(container.pid))]
        own_proc = ["unshare", "--mount-proc"]
        c.set_command("host-0", enter + (own_proc if CONTROL else []) + agent)
        c.restart_agent("host-0")

        before = c.run_of("host-0")[1]
        inside = child_of(c.program("host-0")["pid"])
        os.kill(inside, signal.SIGKILL)
        assert wait(lambda: not alive(inside), 10)
        c.set_command("host-0", enter + own_proc + agent)
        c.set_flag("host-0", "--run-dir", c.dir + "/host-0/run2")
        c.restart("host-0")
        shown = lambda: c.ask("host", "show", "host-0")
        assert wait(lambda: shown().get("run", before) != before or shown().get("refused_agent"), 60)
        c.say("host", "show", "host-0")
        runs_in = lambda folder: '"running"' in c.guest("host-0/" + folder, "db", "stat")
        wait(lambda: runs_in("run2"), 10)
        print("it runs in:", folders := [folder for folder in ("run", "run2") if runs_in(folder)])
        return len(folders) == 2


finish(main)
