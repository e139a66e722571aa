"""A lab lives in namespaces of its own for the network, processes and mounts, and all of it ends with them."""

import os
import signal
import subprocess
from pathlib import Path
from typing import NoReturn

from . import CACHE, RUN, LabError
from .commands import command_line_of, until

# The controller's, on the machines' own segment.
CONTROL = "192.0.2.1"


def first_process() -> int | None:
    """That of the lab's namespaces, as it is numbered outside them. None if the lab is down."""
    try:
        holder = int((RUN / "holder").read_text())
        if str(RUN) not in command_line_of(holder):
            return None
        return int(Path(f"/proc/{holder}/task/{holder}/children").read_text())
    except (OSError, ValueError):
        return None


def create() -> None:
    # The shell reaps orphans.
    reaper = ["bash", "-c", "while :; do sleep 3600 & wait; done", str(RUN)]
    holder = subprocess.Popen(
        ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child", *reaper],
        start_new_session=True,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    (RUN / "holder").write_text(str(holder.pid))
    until("the namespaces exist", lambda: (pid := first_process()) and command_line_of(pid)[:1] == ["bash"], 30)


def destroy() -> None:
    if pid := first_process():
        os.kill(pid, signal.SIGKILL)
        until("the lab has ended", lambda: not first_process(), 60)


def is_inside() -> bool:
    return os.environ.get("LAB_INSIDE") == str(RUN)


def become(command: list[str]) -> NoReturn:
    """Turns this process into that command, inside the lab and as its operator."""
    if is_inside():
        os.execvp(command[0], command)
    if not (pid := first_process()):
        raise LabError(f"the lab in {RUN} is not up; run scripts/lab up")
    environment = os.environ | {
        "LAB_INSIDE": str(RUN),
        "LAB_DIR": str(RUN),
        "LAB_CACHE": str(CACHE),
        "BATON_CONTROLLERS": f"{CONTROL}:7400",
        "BATON_CERTS": str(RUN / "pki/operator-lab"),
        "PATH": f"{RUN}/package/usr/bin:{os.environ['PATH']}",
    }
    enter = ["nsenter", "-t", str(pid), "--net", "--pid", "--mount", f"--wd={os.getcwd()}"]
    os.execvpe(enter[0], enter + command, environment)
