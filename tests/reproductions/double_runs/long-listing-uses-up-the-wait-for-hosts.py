"""docs/limits.md: a host that joined after the backup has 7 s to call. journal/sizing-runs.md: in a large fleet "the controllers take about 10 s to read
the store". They hang up on every host meanwhile, but count that time. Here 100,000 receipts stand for such a store, with a narrow link to the two members
that do not lead, from which a controller reads all pages but the first. Nothing fails. A new host, which is 100 ms away, calls throughout. Its VM's name
is given out as soon as the others have reported, and two VMs run under it. With --control, the links are fast. Needs python3-grpcio."""

import contextlib
import shutil
import subprocess
import time

from rig.cluster import finish, pb
from rig.lost_records import CONTROL, Fleet, Wire
from rig.site_events import SMALL
from rig.store_members import MEMBERS, Stores


class Lab(Stores, Fleet):
    def addresses(self):
        return self.store.split(",")


class NarrowWire(Wire):
    bytes_per_s = float("inf")

    def take(self, source, on_the_way):
        due = 0
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                on_the_way.put((0, data))
                due = max(due, time.monotonic() - 0.05) + len(data) / self.bytes_per_s
                time.sleep(max(0, due - time.monotonic()))
        on_the_way.put((0, b""))


def add_receipts(c, count):
    """A script deletes VMs that are gone. Each refusal is kept under its key for a day."""
    with c.channel("operator-local") as channel:
        delete = channel.unary_unary("/baton.v1.Baton/DeleteVm")
        for first in range(0, count, 2000):
            keys = (f"{i:06}" for i in range(first, first + 2000))
            calls = [delete.future(pb(f1="gone", f2=key, f50="none"), timeout=60) for key in keys]
            assert all(call.code().name == "NOT_FOUND" for call in calls)


def main():
    with Lab("--hosts", 3, "--store-members", 3) as c:
        c.store = c.flag("controller-0", "--store")
        add_receipts(c, 100_000)
        c.backup("backup")
        links = [NarrowWire(address) for address in c.addresses()]
        c.set_flag("controller-0", "--store", ",".join(link.address for link in links))
        c.restart("controller-0")
        c.set_flag("controller-0", "--store", c.store)  # The command line reads it from there.
        c.add_host("host-3")
        c.set_flag("host-3", "--controllers", Wire(c.flag("controller-0", "--listen"), delay=0.1).address)
        c.restart_agent("host-3")
        c.run("vm", "create", "db", *SMALL, "--on", "host-3")
        c.run("vm", "write", "db", 1, 7)

        c.cut_power(*MEMBERS)
        for member in MEMBERS:
            shutil.rmtree(c.data(member))
        create = ("--create", "--store-only", "--cluster-id", c.state()["id"])
        subprocess.run([*c.program("store-0")["command"], *create], check=True, capture_output=True)
        c.start(*MEMBERS)
        c.await_members()
        for member, link in zip(MEMBERS, links):
            if not CONTROL and not c.status(member)["leads"]:
                link.bytes_per_s = 1.5e6
        c.run("cluster", "restore", c.top + "/backup", "--timeout", "30s")
        began = time.monotonic()
        c.await_new_records(None)
        print(f"the controller answered {time.monotonic() - began:.1f} s after the restore")
        print("accepted:", c.accepts_before_up("host-3", ("vm", "create", "db", *SMALL)))
        print(f"that was {time.monotonic() - began:.1f} s after the restore")
        c.await_host("host-3", "UP")
        print(*c.log("controller-0", '"serving"')[-1:], *c.log("host-3", '"run_unknown"')[-1:], sep="\n")
        c.say("vm", "list")
        return c.runs_twice("db", 3)


finish(main)
