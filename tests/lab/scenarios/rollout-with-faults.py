"""A rollout reboots every host under two guests that write. The file server reboots while the first is being copied, and
the second's host loses its power while that one is. The first is unharmed, and the second boots with all that it had synced."""

from concurrent.futures import ThreadPoolExecutor

from lab import REPOSITORY
from lab.cluster import baton, give_outlets
from lab.commands import Done, until
from lab.guests import SLOW, Writer, a_guest, ask, boot_id, show, unharmed
from lab.machines import HOSTS, SERVER, await_boot, power_off, power_on, reboot
from lab.machines import boot_id as boot_of
from lab.scenario import check, gist, say

GUESTS = {26: "host-1", 27: "host-2"}


def await_copying(name: str, source: str) -> None:
    def is_copied() -> bool:
        return "copying" in baton("migration", "list", "--vm", name).stdout and show("vm", name)["host"] == source

    until(f"{name} is being copied", is_copied, 600)


def roll_out() -> Done:
    command = f'{REPOSITORY}/scripts/lab reboot "$BATON_HOST"'
    return baton("rollout", "start", "with-faults", *HOSTS, *SLOW, "--exec", command, check=False, timeout=900)


def main() -> None:
    give_outlets()
    baton("fencing", "set", "--wait", "20s")
    boots = {boot_of(host) for host in HOSTS}
    with (
        a_guest(26, GUESTS[26], words="fill=24") as first,
        a_guest(27, GUESTS[27], words="fill=24") as second,
        unharmed(26),
        ThreadPoolExecutor() as pool,
    ):
        boot, writer = boot_id(27), Writer(27)
        writer.await_writes(20)
        rollout = pool.submit(roll_out)

        await_copying(first, GUESTS[26])
        reboot(SERVER)
        say("the server is back")

        await_copying(second, GUESTS[27])
        assert not writer.errors, writer.errors[:3]
        power_off(GUESTS[27])
        say(GUESTS[27], "has lost its power, after", writer.count, "writes")
        until("its guest runs again", lambda: ask(27, "ping", 2), 400)
        assert boot_id(27) != boot and len(writer.confirmed) >= 19 and not writer.lost(27)

        # A worker that can begin no host says so, and ends.
        assert f"{GUESTS[27]} is blocked: it is fenced" in rollout.result().stdout
        power_on(GUESTS[27])
        await_boot(GUESTS[27])
        until("it is begun again", lambda: "it is fenced" not in baton("rollout", "show", "with-faults").stdout, 120)
        say(gist(finished := roll_out()))
        assert finished.returncode == 0 and not writer.lost(27)
    assert not boots & {boot_of(host) for host in HOSTS}


check(main)
