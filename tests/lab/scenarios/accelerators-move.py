"""Guests with test accelerators go round the hosts, between QEMU 10 and 11.1, while a device regrows at each moment in
turn. No move may fail, send anything again, or have a load in its pause. The devices check their streams, the guest
checks their registers and DMA, and both hosts compare its memory. For the long run: --moves 300 --devices 8 --guests 3."""

import argparse
import collections
import contextlib
import threading

from lab.accelerated_guest import USUAL, an_accelerated_guest, mismatches, next_host, offer, summary_of
from lab.commands import each
from lab.scenario import check, say

SYSTEMS = "debian-13,debian-13-qemu-11,debian-13-qemu-11"
# Each has the setting that brings it about, and whether that must undo a pause.
MOMENTS = {
    "never": ("regrow_every_ms", 0, False),
    "with its answer in flight": ("regrow_after_read_ms", USUAL["load_ms"] // 2, False),
    "after the decision": ("regrow_on_urgent_query", 1, True),
    "as another stops": ("regrow_on_peer_p2p", 1, False),
    "after the last query": ("regrow_on_own_p2p", 1, True),
}
totals: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
repeated: list[str] = []
# Guests that boot in turn are mostly on different hosts afterwards.
booting = threading.Lock()


def go_round(name: str, devices: int, moves: int) -> None:
    with contextlib.ExitStack() as stack:
        with booting:
            guest = stack.enter_context(an_accelerated_guest(name, devices))
        for move in range(moves):
            moment, (setting, value, undoes_a_pause) = list(MOMENTS.items())[move % len(MOMENTS)]
            guest.steer(**{setting: {-move % devices: value}})
            migration = guest.move(next_host(guest.host))
            say(
                name,
                f"{move + 1}, regrowing {moment}:",
                f"{summary_of(migration)}; loaded at {guest.loads_ended_ms} ms",
            )
            counts = migration["tally"]
            if migration["attempts"] > 1:
                repeated.append(migration["name"])
            assert not undoes_a_pause or (counts["pauses_undone"] > 0 and counts["regrowths"] > 0)
            totals[moment].update({key: counts[key] for key in ("regrowths", "stale_acks", "pauses_undone")}, moves=1)


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--moves", type=int, default=15)
    parser.add_argument("--devices", type=int, nargs="+", default=[8, 16])
    parser.add_argument("--guests", type=int, default=1)
    options = parser.parse_args()
    offer(max(options.devices) * options.guests)
    before = mismatches()
    for devices in options.devices:
        names = [f"d{devices}-{number}" for number in range(options.guests)]
        each(lambda name: go_round(name, devices, options.moves // options.guests), names)
    for moment, total in totals.items():
        say(f"Regrowing {moment}:", dict(total))
    assert mismatches() == before
    assert not repeated, f"these sent their state again: {repeated}"


check(main)
