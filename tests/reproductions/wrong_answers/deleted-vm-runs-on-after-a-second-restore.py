"""The store is lost twice, and is restored from the same backup each time. A VM never leaves its host, which reboots in between.
After the second restore that host's agent is away, and the VM is deleted. When the agent returns, `baton vm delete`
says "Deleted 1 VM" and exits with 0, but the VM runs on. With --control there is only one restore, and the VM is ended."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        c.run("vm", "write", "db", 1, 7)
        c.backup("backup")
        if not CONTROL:
            c.restore("backup")
            assert wait(lambda: c.serves("db", 1, 7), 30)
        c.power_off("host-0")
        c.start("host-0")
        assert wait(lambda: c.serves("db", 1, 7), 30)
        c.stop("host-0")
        c.restore("backup")
        assert wait(lambda: list(c.hosts().values()).count("UP") == 2, 30)
        assert wait(lambda: c.ask("vm", "delete", "db", "--no-wait"), 30), "the deletion was not accepted"
        delete = c.in_background("vm", "delete", "db")
        assert not wait(lambda: delete.poll() is not None, 2), delete.stdout.read()
        c.start("host-0")
        c.await_host("host-0", "UP")
        if not wait(lambda: delete.poll() is not None, 15):
            return "vm end db" not in c.say("vm", "show", "db").stdout
        print(f"$ baton vm delete db\n{delete.stdout.read()}-> exit {delete.returncode}")
        gone = wait(lambda: not c.runners("db"), 10)
        c.say("vm", "list")
        print("it runs on", c.runners("db"))
        return delete.returncode == 0 and not gone


finish(main)
