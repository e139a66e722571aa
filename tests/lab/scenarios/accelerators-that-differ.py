"""Accelerators with no precopy, with no P2P, with a log of their own DMA, and with no migration at all; and ones that are
slow, fail, hang, or regrow for ever. Each is moved within the promises, or refused with the reason. Last, a Linux guest
with a disk and a NIC moves with some. Arguments choose cases."""

import sys
from typing import Any

from lab.accelerated_guest import (
    FIRST_HOST,
    AcceleratedGuest,
    an_accelerated_guest,
    mismatches,
    offer,
    set_everywhere,
    summary_of,
)
from lab.cluster import baton
from lab.commands import until
from lab.guests import ORDINARY_LOAD, a_guest, show, unharmed
from lab.scenario import check, say

SYSTEMS = "debian-13,debian-13-qemu-11,debian-13-qemu-11"


def stays(guest: AcceleratedGuest, reason: str, words: str, *flags: str, to: str = "host-2") -> Any:
    host, migration = guest.host, guest.migrate(to, *flags)
    say(summary_of(migration), failure := migration["failure"])
    assert failure["reason"] == reason and words in failure["detail"] and guest.host == host
    guest.check()
    return migration


def without_precopy() -> None:
    offer(4, features=3)
    set_everywhere(load_ms=0)
    with an_accelerated_guest("xe", 4) as guest:
        for host in ("host-0", "host-2"):
            say(summary_of(migration := guest.migrate(host)))
            assert migration["state"] == "COMPLETED"
            # The other scenarios rest on the devices' noticing such a load.
            assert all(status["loaded_in_pause"] for status in guest.check())
        # All of its state loads in the pause, so only the watchdog can find that too slow.
        set_everywhere(load_ms=8000)
        stays(guest, "REASON_PAUSE_BUDGET", "", "--pause-budget", "4s", "--max-guest-loss", "4s", to="host-1")


def without_p2p() -> None:
    offer(2, features=5)
    with an_accelerated_guest("hisi", 1) as guest:
        guest.steer(regrow_on_urgent_query={0: 1})
        for host in ("host-0", "host-2"):
            say(summary_of(guest.move(host)))
    with an_accelerated_guest("two-hisi", 2) as guest:
        assert stays(guest, "REASON_VM_BLOCKED", "lack P2P")["attempts"] == 0


def without_migration() -> None:
    offer(2, features=0)
    with an_accelerated_guest("fixed", 2) as guest:
        assert stays(guest, "REASON_VM_BLOCKED", "cannot save their state")["attempts"] == 0


def with_a_log() -> None:
    offer(4, logs_dma=True)
    assert show("host", "host-0")["spec"]["vfio_models"][0]["migration"]["logs_dma"]
    with an_accelerated_guest("mlx", 4) as guest:
        for host in ("host-0", "host-2", "host-1"):
            say(summary_of(guest.move(host)))


def slow_to_stop() -> None:
    offer(8)
    set_everywhere(transition_ms=500)
    with an_accelerated_guest("slow", 8) as guest:
        baton("drain", guest.host, "--dry-run", "--pause-budget", "10s")
        rehearsal = baton("drain", guest.host, "--dry-run", "--pause-budget", "2s", check=False)
        assert rehearsal.returncode == 1 and "to stop" in rehearsal.stdout, rehearsal.stdout
        refused = stays(guest, "REASON_PAUSE_BUDGET", "to stop", "--pause-budget", "2s")
        assert refused.get("tally", {}).get("pauses_undone", 0) == 0
        # One by one, they would take 20 s.
        say(summary_of(guest.move("host-2")))


def failing() -> None:
    offer(3)
    with an_accelerated_guest("faulty", 3) as guest:
        guest.steer(fail_queries={1: 5})
        say(summary_of(guest.move("host-2")))
        guest.steer(refuse_stops={2: 1})
        say(summary_of(migration := guest.move("host-0")))
        assert migration["attempts"] == 2

        set_everywhere(load_ms=2500)
        guest.steer(regrow_every_ms={0: 2000, 2: 2300})
        assert stays(guest, "REASON_STALLED", "devices 0 and 2", "--deadline", "60s")["tally"]["pauses_undone"] == 0

        set_everywhere()
        guest.steer(break_on_stop={1: 1})
        say(summary_of(guest.migrate("host-2")))
        until("its restart has been reported", guest.restarts, 200)
        say(baton("vm", "show", guest.name).stdout)
        guest.check_as_new()


def hanging() -> None:
    offer(2)
    with an_accelerated_guest("stuck", 2) as guest:
        guest.steer(transition_ms={1: 23000})
        failure = guest.migrate("host-2")["failure"]
        guest.steer(transition_ms={1: 0})
        say(failure)
        assert (failure["reason"], failure["devices"]) == ("REASON_DEVICE", [1]) and "hung" in failure["detail"]
        guest.check()
        until("it may move again", lambda: not show("vm", guest.name)["blockers"], 120)
        say(summary_of(guest.move("host-2")))


def under_linux() -> None:
    offer(2)
    with a_guest(41, FIRST_HOST, "--vfio", "accel=2", "--compare-memory", words=ORDINARY_LOAD) as name, unharmed(41):
        guest = AcceleratedGuest(name, 2)
        for host in ("host-0", "host-2"):
            guest.steer(regrow_on_urgent_query={0: 1})
            say(summary_of(migration := guest.migrate(host)))
            assert migration["state"] == "COMPLETED" and migration["tally"]["pauses_undone"] > 0


def main() -> None:
    before = mismatches()
    kinds = (without_precopy, without_p2p, without_migration, with_a_log)
    for case in (*kinds, slow_to_stop, failing, hanging, under_linux):
        if case.__name__ in sys.argv or len(sys.argv) == 1:
            say(case.__name__)
            case()
    assert mismatches() == before


check(main)
