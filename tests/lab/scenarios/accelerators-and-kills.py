"""In each phase of a move with test accelerators, each end loses its agent, its QEMU or its power. Afterwards one host has
the guest. It has kept its state, unless the only copy that could run was killed, and then its restart is reported."""

import argparse
import itertools

from lab.accelerated_guest import AcceleratedGuest, an_accelerated_guest, next_host, offer, set_everywhere, summary_of
from lab.cluster import await_hosts
from lab.commands import until
from lab.guests import show
from lab.machines import await_boot, on, power_off, power_on
from lab.scenario import check, say

SYSTEMS = "debian-13,debian-13-qemu-11,debian-13-qemu-11"
# Each begins once a device at that end has been in those VFIO states, in turn. It lasts for a change of state or more.
PHASES = {
    "setup": ("destination", "5"),
    "precopy": ("source", "6"),
    "quiet": ("source", "6 7"),
    "stop-copy": ("source", "6 3"),
    "verifying": ("destination", "4 1"),
    "starting": ("destination", "4 5"),
}
VICTIMS = ("agent", "qemu", "power")
TRANSITION_MS = 700
AWAIT_STATE = """set -- /sys/bus/mdev/devices/*/accel/status
    for state in {}; do until read -r key value rest <$1 && test $value = $state,; do sleep 0.05; done; done"""


def strike(victim: str, host: str, name: str, first: str) -> None:
    """Runs the script `first` there, and then at once kills the victim."""
    kills = {
        "agent": "kill -9 $(systemctl show -P MainPID baton-host)",
        "qemu": f"pkill -9 -f '^qemu-system.* guest={name},' || true",
        "power": "",
    }
    if first or kills[victim]:
        on(host, f"{first}\n{kills[victim]}", timeout=120)
    if victim == "power":
        power_off(host)
        power_on(host)
        await_boot(host)
        on(host, "systemctl is-system-running --wait", check=False)
        set_everywhere(transition_ms=TRANSITION_MS)
    await_hosts()


def may_lose_state(phase: str, end: str, victim: str) -> bool:
    return victim != "agent" and (end == "source" or phase in ("verifying", "starting"))


def trial(guest: AcceleratedGuest, phase: str, end: str, victim: str) -> None:
    hosts = {"source": guest.host, "destination": next_host(guest.host)}
    restarts, (watched, state) = guest.restarts(), PHASES[phase]
    guest.migrate(hosts["destination"], "--no-wait", "--pause-budget", "20s")
    if watched != end:
        on(hosts[watched], AWAIT_STATE.format(state), timeout=120)
    strike(victim, hosts[end], guest.name, AWAIT_STATE.format(state) if watched == end else "")

    until("the migration has ended", lambda: show("migration", guest.name)["state"] in ("COMPLETED", "FAILED"), 400)
    until("one host has the guest", lambda: guest.copies() == [guest.host], 200)
    until("it answers", guest.ask, 200)
    has_restarted = guest.restarts() > restarts
    say(f"{phase}, the {end}'s {victim}:", "restarted;" if has_restarted else "intact;", end_of(guest))
    assert not has_restarted or may_lose_state(phase, end, victim)
    if has_restarted:
        guest.check_as_new()
    else:
        assert not any(status["loaded_in_pause"] for status in guest.check())
    if has_restarted and guest.host == "host-0":
        guest.boot_on_qemu_11()


def end_of(guest: AcceleratedGuest) -> str:
    return summary_of(show("migration", guest.name))


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--victims", nargs="+", choices=VICTIMS, default=VICTIMS[:2])
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=PHASES)
    options = parser.parse_args()
    offer(4)
    set_everywhere(transition_ms=TRANSITION_MS)
    with an_accelerated_guest("struck", 4) as guest:
        for victim, phase, end in itertools.product(options.victims, options.phases, ("source", "destination")):
            trial(guest, phase, end, victim)


check(main)
