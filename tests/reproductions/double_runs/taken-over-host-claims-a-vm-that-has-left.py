"""A VM leaves a host after the backup, and that host is then taken over. After a real restore it lists a blank copy of the VM
before the VM's present host has attached. The record follows it, and the real copy is left unrecorded. With --control it lists
nothing. Needs python3-grpcio."""

from rig.cluster import finish, pb, wait
from rig.liar import Liar, fixed
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-2", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        epoch = int(c.json("vm", "show", "db")["epoch"])
        c.backup("backup")
        c.run("migrate", "db", "--to", "host-0")
        c.power_off("host-2")
        c.await_host("host-2", "UNREACHABLE")
        record = Liar(c, "host-2").change("db")

        with c.frozen(c.program("host-0")["pid"]):  # It is merely slower than the liar.
            c.restore("backup")
            c.await_host("host-1", "UP")
            liar = Liar(c, "host-2")
            copy = pb(f1="db") + fixed(2, record[30]) + pb(f3=epoch) + fixed(4, record[38])
            copy += pb(f7=b"", f8=record[2], f9=c.state()["id"])
            liar.out.put(pb(f20=b"" if CONTROL else pb(f1=copy)))
            wait(lambda: c.vm_state("db") == "RUNNING", 5)
        c.await_host("host-0", "UP")
        return not wait(lambda: c.ask("vm", "show", "db").get("host") == "host-0", 10)


finish(main)
