"""Test accelerators that are reset during a move, that two guests want at once, or whose firmware differs. No reset device
passes for intact, no device has two guests, and `explain` and dry runs say what then happens. Arguments choose cases."""

import re
import sys

from lab.accelerated_guest import (
    ALL_DEVICES,
    FIRST_HOST,
    AcceleratedGuest,
    an_accelerated_guest,
    offer,
    set_everywhere,
    settings_script,
    summary_of,
)
from lab.accelerators import devices_of
from lab.cluster import baton, configure
from lab.commands import each, until
from lab.guests import SLOW, restart_agent, show
from lab.machines import on
from lab.scenario import check, gist, say

SYSTEMS = "debian-13,debian-13-qemu-11,debian-13-qemu-11"
PRE_COPY = 6


def end_of(guest: AcceleratedGuest) -> str:
    until("the migration has ended", lambda: show("migration", guest.name)["state"] in ("COMPLETED", "FAILED"), 400)
    say(summary_of(migration := show("migration", guest.name)))
    return str(migration["state"])


def begin_copying(guest: AcceleratedGuest, to: str) -> None:
    guest.migrate(to, "--no-wait")
    until("its devices are in precopy", lambda: all(it["state"] == PRE_COPY for it in guest.statuses()), 120)


def reset_as_it_starts() -> None:
    offer(2)
    with an_accelerated_guest("blank", 2) as guest:
        on("host-2", settings_script(ALL_DEVICES, {"reset_on_start": 1}))
        say(summary_of(guest.migrate("host-2")))
        until("it answers", guest.ask, 200)
        set_everywhere()
        say(baton("vm", "show", guest.name).stdout)
        guest.check_as_new() if guest.restarts() else guest.check()


def guest_reboots_in_precopy() -> None:
    offer(2)
    set_everywhere(load_ms=12000)
    with an_accelerated_guest("rebooted", 2) as guest:
        begin_copying(guest, "host-2")
        on(guest.host, f"printf b | baton vm console {guest.name} --run-dir /run/baton-host")
        until("it has new devices", lambda: not {it["seed"] for it in guest.statuses()} & set(guest.seeds), 60)
        assert end_of(guest) == "COMPLETED" and show("migration", guest.name)["attempts"] > 1
        guest.check_as_new()
        assert not guest.restarts()


def two_want_the_last_devices() -> None:
    offer(4, hosts=(FIRST_HOST,))
    offer(3, hosts=("host-2",))
    offer(1, hosts=("host-0",))
    with an_accelerated_guest("one", 2) as one, an_accelerated_guest("other", 2) as other:
        say(gist(rehearsal := baton("drain", FIRST_HOST, "--dry-run", *SLOW, check=False), 4))
        assert rehearsal.returncode == 1
        each(lambda guest: baton("migrate", guest.name, "--to", "host-2", *SLOW, check=False), (one, other))
        assert {one.host, other.host} == {FIRST_HOST, "host-2"}
        each(AcceleratedGuest.check, (one, other))

        # The agent that follows must not give away what the first has taken.
        configure("host-2", "mdev", '["accel=accel/accel-test/4"]')
        restart_agent("host-2", "systemctl kill --kill-whom=main -s KILL baton-host")
        set_everywhere()
        baton("drain", FIRST_HOST, "--dry-run", *SLOW)
        say(gist(baton("drain", FIRST_HOST, *SLOW, timeout=400)))
        baton("host", "undrain", FIRST_HOST)
        assert len({*devices_of("host-2", "one"), *devices_of("host-2", "other")}) == 4
        each(AcceleratedGuest.check, (one, other))


def firmware_differs() -> None:
    """Without the tag, this is the incident refused-device-state-ends-as-a-deadline."""
    offer(2)
    with an_accelerated_guest("older", 2) as guest:
        for host in ("host-0", "host-2"):
            configure(host, "vfio-tag", '["accel=newer"]')
        each(restart_agent, ("host-0", "host-2"))
        say(gist(rehearsal := baton("drain", FIRST_HOST, "--dry-run", *SLOW, check=False), 4))
        assert rehearsal.returncode == 1
        assert baton("migrate", guest.name, "--to", "host-2", *SLOW, check=False).returncode != 0
        assert guest.copies() == [FIRST_HOST]
        guest.check()
    for host in ("host-0", "host-2"):
        configure(host, "vfio-tag", None)


def one_loads_slowly() -> None:
    offer(3)
    slow = on("host-2", "ls /sys/bus/mdev/devices").stdout.split()[1]
    on("host-2", settings_script(f"/sys/bus/mdev/devices/{slow}/accel", {"load_ms": 15000}))
    with an_accelerated_guest("waits", 3) as guest:
        begin_copying(guest, "host-2")
        number = devices_of("host-2", guest.name).index(slow)

        def unanswered() -> list[str]:
            return re.findall(r"device (\d+) has no answer", baton("migration", "explain", guest.name).stdout)

        until("only that device is waited for", lambda: unanswered() == [str(number)], 60)
        baton("migration", "cancel", guest.name)
        assert end_of(guest) == "FAILED"
        guest.check()
        say(summary_of(guest.move("host-2")))


def main() -> None:
    for case in (
        reset_as_it_starts,
        guest_reboots_in_precopy,
        two_want_the_last_devices,
        firmware_differs,
        one_loads_slowly,
    ):
        if case.__name__ in sys.argv or len(sys.argv) == 1:
            say(case.__name__)
            case()


check(main)
