"""The power fails as a member announces that it will found the store, before the others have stored its term. Their disks then seem
lost, and the operator accepts the loss on the first. They turn up, and are used in place of that store. Later one member comes up on the
abandoned disk after a power cut. It founds the store, without the writes that have been confirmed since. With --control no founding is
interrupted. Needs python3-grpcio."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from rig.cluster import finish, pb, wait
from rig.store_members import MEMBERS, Stores


def await_settled(c):
    c.await_members()
    assert wait(lambda: not any(os.path.exists(c.data(each) + "/settled-commit") for each in MEMBERS), 30)


def start_store(c):
    c.start(*MEMBERS)
    await_settled(c)


def interrupt_founding(c):
    """Returns the member that alone has stored a new term."""
    file = lambda member: Path(c.data(member), "founding-term")
    term = lambda member: int(file(member).read_text()) if file(member).exists() else 0
    for _ in range(40):
        before, give_up_at = max(map(term, MEMBERS)), time.monotonic() + 30
        c.start(*MEMBERS)
        pids = [c.program(member)["pid"] for member in MEMBERS]
        while max(map(term, MEMBERS)) == before:
            assert time.monotonic() < give_up_at
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        c.cut_power(*MEMBERS)
        ahead = [member for member in MEMBERS if term(member) > before]
        if len(ahead) == 1:
            return ahead[0]
    raise RuntimeError("no founding was interrupted in time")


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        await_settled(c)
        c.cut_power("controller-0", *MEMBERS)
        last = MEMBERS[0] if "--control" in sys.argv else interrupt_founding(c)
        lost = [member for member in MEMBERS if member != last]
        for member in lost:
            os.rename(c.data(member), f"{c.top}/{member}")
        subprocess.run(c.program(last)["command"] + ["--accept-data-loss"], check=True)
        start_store(c)
        c.cut_power(*MEMBERS)

        os.rename(c.data(last), c.top + "/abandoned")
        for member in lost:
            shutil.rmtree(c.data(member))
            os.rename(f"{c.top}/{member}", c.data(member))
        start_store(c)
        call = lambda method, request: wait(lambda: c.store_call(c.addresses()[1], method, request), 30)
        assert call("KV/Put", pb(f1="key", f2="confirmed"))
        c.cut_power(*MEMBERS)

        shutil.rmtree(c.data(last))
        os.rename(c.top + "/abandoned", c.data(last))
        start_store(c)
        print(f"on the disk of {lost[0]}:", sorted(os.listdir(c.data(lost[0]))))
        return b"confirmed" not in call("KV/Range", pb(f1="key"))


finish(main)
