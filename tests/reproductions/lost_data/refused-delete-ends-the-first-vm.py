"""`baton vm delete a b` exits with 4, "refused as things stand", because b is migrating, and mentions only b. It has ended a all
the same. With a mistyped second name it exits with 3, and has ended the first too. With --control, the VM that is refused comes
first, and nothing is deleted."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2) as c:
        c.run("vm", "create", "slow", *SMALL, "--devices", 1, "--load", "10m")
        c.run("migrate", "slow", "--deadline", "1h", "--no-wait")
        unreported = []
        for vm, refused in (("first", "slow"), ("second", "mistyped")):
            c.run("vm", "create", vm, *SMALL)
            done = c.say("vm", "delete", *((refused, vm) if CONTROL else (vm, refused)))
            assert done.returncode != 0
            ended = wait(lambda: not c.runners(vm), 3)
            print(vm, "was ended" if ended else "still runs")
            unreported.append(ended and (done.returncode in (3, 4) or vm not in done.stdout + done.stderr))
        return any(unreported)


finish(main)
