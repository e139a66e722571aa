"""After a restore one VM is missing, and another runs. `baton vm recover` is given both. The API refuses that call as a whole,
but the command line then tries each VM alone. It starts the missing one, and exits with 4, which says that the command was
refused and changed nothing. With --control, it is given only the VM that runs."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "db", *SMALL)
        c.run("vm", "create", "web", *SMALL)
        c.backup("monday")
        c.run("vm", "delete", "db")
        c.restore("monday")
        c.await_vm("db", "MISSING")
        c.await_vm("web", "RUNNING")
        assert wait(lambda: set(c.hosts().values()) == {"UP"}, 30)
        done = c.say("vm", "recover", *(["web"] if CONTROL else ["db", "web"]))
        runners = wait(lambda: c.runners("db"), 5)
        print("db runs on", runners)
        return done.returncode == 4 and runners


finish(main)
