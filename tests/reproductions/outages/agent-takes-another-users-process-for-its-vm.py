"""An agent that is not root, as the packaged one is not, leaves a container while a VM of it runs on. The pid that the VM noted is that
of another user's process out here. The agent may not read that one's descriptors, and so takes it for the VM. When the VM dies, nobody
notices: it is listed as running, and never resumes. With --control, no process has that pid. Needs root, for the namespaces."""

import os
import shutil
import signal
import subprocess
import sys

from rig.cluster import finish, wait
from rig.data_path import sh
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

AS_A_USER = ["setpriv", "--reuid", "65533", "--regid", "65533", "--clear-groups"]


def main():
    sh("ip", "link", "set", "lo", "up")
    with Fleet("--hosts", 1) as c:
        program, *flags = c.program("host-0")["command"]
        c.stop("host-0")
        # That user must be able to reach the programs, its certificate and its folders.
        for name in ("baton-host", "baton-vm", "baton-device", "baton-disk"):
            shutil.copy(os.path.join(os.path.dirname(program), name), c.top)
        sh("chmod", "a+x", c.top, c.dir, c.dir + "/certs")
        sh("chown", "-R", "65533", c.dir + "/host-0", c.dir + "/certs/host-host-0", c.dir + "/storage")
        agent = [*AS_A_USER, c.top + "/baton-host", *flags]

        container = subprocess.Popen(["unshare", "--pid", "--kill-child", "--mount-proc", "sleep", "300"])
        c.undo.append(container.kill)
        init = wait(lambda: open(f"/proc/{container.pid}/task/{container.pid}/children").read().split(), 10)[0]
        enter = ["nsenter", "--pid", "--mount", "--target", init, "--wd=" + c.dir + "/host-0"]
        subprocess.run([*enter, "sh", "-c", "echo 20000 > /proc/sys/kernel/ns_last_pid"], check=True)
        c.set_command("host-0", enter + agent)
        c.restart_agent("host-0")
        c.run("vm", "create", "db", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        (db,), noted = c.pids("baton-vm"), c.vm_pid("host-0", "db")
        if not CONTROL:
            open("/proc/sys/kernel/ns_last_pid", "w").write(str(noted - 1))
            stranger = subprocess.Popen(["sleep", "300"])
            c.undo.append(stranger.kill)
            assert stranger.pid == noted, "something else took the pid"
        else:
            assert not os.path.exists(f"/proc/{noted}")

        os.kill(*c.pids("baton-host"), signal.SIGTERM)
        assert wait(lambda: not c.pids("baton-host"), 10)
        c.set_command("host-0", agent)
        c.restart_agent("host-0")
        assert wait(lambda: c.serves("db", 1, 111), 20)
        os.kill(db, signal.SIGKILL)
        resumed = wait(lambda: c.serves("db", 1, 111), 20)
        c.say("vm", "list")
        print("it runs on", c.runners("db"))
        return not resumed


if sys.argv[-1] != "inside":
    # The shell reaps orphans, as init would.
    namespaces = "--net", "--pid", "--fork", "--kill-child", "--mount-proc"
    shell = "bash", "-c", '"$@"; exit $?', "bash"
    os.execvp("unshare", ["unshare", *namespaces, *shell, sys.executable, *sys.argv, "inside"])
finish(main)
