"""When a console session ends for want of a controller, `baton` says which flags to repeat the command with "safely". The repeat then
drops, in silence, as many bytes of its input as the first session had typed. The guest's shell runs the rest of the line, and the
command exits with 0. console.md: no byte is lost in either direction; cli.md: the error gives the flags to repeat it with.

With --control the command is repeated without those flags."""

import re
import subprocess
import time

from rig.cluster import finish, wait
from rig.qemu_guests import CONTROL, cluster_with_images
from support.cluster import PROGRAMS, environment
from support.real_guests import Guest


def main():
    with cluster_with_images("--hosts", 2) as (cluster, _):
        guest = Guest(cluster, "db")
        guest.stat()
        log = guest.console_log()
        shown = lambda: log.read_text(errors="replace")
        assert guest.succeeds("touch /ledger")
        command = [PROGRAMS / "baton", "--dir", cluster.dir, "--timeout", "3s", "vm", "console", "db"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.DEVNULL, "stderr": subprocess.PIPE}
        with subprocess.Popen(command, text=True, env=environment(), **pipes) as first:
            first.stdin.write("echo first $((40 + 2))\n")
            first.stdin.flush()
            assert wait(lambda: "first 42" in shown(), 30)
            cluster.kill("controller-0")
            error = first.stderr.read()
        print(f"The first session exited with {first.returncode}: {error}")
        cluster.run("up")
        advice = re.search(r"To repeat the change safely, add (.*)", error)
        flags = advice[1].split() if advice and not CONTROL else []

        # The test fails, so this line leaves the file alone.
        line = "test -e /backup-done && rm /ledger; echo second $((40 + 3))\n"
        second = cluster.run("--timeout", "1m", "vm", "console", "db", *flags, input=line, status=None)
        print(f"$ baton vm console db {' '.join(flags)} <<< {line!r}   -> exit {second.returncode} {second.stderr}")
        assert second.returncode != 0 or wait(lambda: "second 43" in shown(), 30)
        time.sleep(1)
        print("The guest's console:", *shown().splitlines()[-6:], sep="\n    ")
        is_kept = guest.succeeds("test -e /ledger")
        print("The file is", "there." if is_kept else "gone.")
        return not is_kept or (second.returncode == 0 and "test -e /backup-done" not in shown())


finish(main)
