"""docs/cli.md: status 3 means that there is no such host or VM. `baton migrate` and `baton drain` have started their work and
are waiting, when a restore loses its record. They exit with 3, as if nothing had been done. With --control, the work is
cancelled instead."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3) as c:
        for vm, host in (("a", "host-0"), ("b", "host-1")):
            c.run("vm", "create", vm, "--on", host, *SMALL, "--devices", 1, "--load", "100s")
        c.backup("backup")
        commands = [
            c.in_background(*words, "--timeout", "60s")
            for words in (("migrate", "a", "--to", "host-2"), ("drain", "host-1"))
        ]
        assert all("Started" in command.stdout.readline() for command in commands)
        if CONTROL:
            c.run("migration", "cancel", "a")
            c.run("drain", "cancel", wait(lambda: c.ask("drain", "list"), 10)[0]["name"])
        else:
            c.restore("backup")
        for command in commands:
            print(f"{command.communicate(timeout=60)[0][-300:]}-> exit {command.returncode}")
        return any(command.returncode != 1 for command in commands)


finish(main)
