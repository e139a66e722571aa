"""Most of the store's disks are lost, and the operator accepts the loss on one old disk. Then a better one turns up, and the loss is
accepted on that instead. Neither store has heard of the other, so the abandoned one may have the higher terms. Much later, one
member of three comes up on a disk of the abandoned store after a power cut. It founds the store, without the writes that have been
confirmed since. The other two keep their copies as `diverged-...`. With --control it comes up on an empty disk. Needs python3-grpcio.
"""

import os
import shutil
import subprocess
import sys

from rig.cluster import finish, pb, wait
from rig.store_members import MEMBERS, Stores


def mount(c, member, disk):
    shutil.rmtree(c.data(member))
    shutil.copytree(disk, c.data(member)) if disk else os.mkdir(c.data(member))


def accept_loss(c, disk, keep_in):
    """Returns the new store's term."""
    for member in MEMBERS:
        mount(c, member, disk if member == "store-0" else None)
    subprocess.run(c.program("store-0")["command"] + ["--accept-data-loss"], check=True)
    c.start(*MEMBERS)
    c.await_members()
    assert wait(lambda: not any(os.path.exists(c.data(each) + "/settled-commit") for each in MEMBERS), 30)
    term = wait(lambda: c.status("store-0"), 30)["term"]
    c.cut_power(*MEMBERS)
    for member in MEMBERS:
        shutil.copytree(c.data(member), f"{keep_in}/{member}")
    return term


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.await_members()
        c.cut_power("controller-0", *MEMBERS)
        for member in MEMBERS[:2]:
            shutil.copytree(c.data(member), f"{c.top}/old-{member}")
        tries = {f"{c.top}/from-{member}": f"{c.top}/old-{member}" for member in MEMBERS[:2]}
        chosen, abandoned = sorted(tries, key=lambda store: accept_loss(c, tries[store], store))

        for member in MEMBERS:
            mount(c, member, f"{chosen}/{member}")
        c.start(*MEMBERS)
        c.await_members()
        call = lambda method, request: wait(lambda: c.store_call(c.addresses()[1], method, request), 30)
        assert call("KV/Put", pb(f1="key", f2="confirmed"))
        c.cut_power(*MEMBERS)

        mount(c, "store-0", None if "--control" in sys.argv else f"{abandoned}/store-0")
        c.start(*MEMBERS)
        c.await_members()
        print("on the disk of store-1:", sorted(os.listdir(c.data("store-1"))))
        return b"confirmed" not in call("KV/Range", pb(f1="key"))


finish(main)
