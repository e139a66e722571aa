"""A zone's rollout is cancelled, with status 0, while its start has reached only one cell. The start then reaches the other, which
gets all the places, and maintains every host. cli.md: a request that arrives late undoes nothing that was done after it was given
; zones.md: `cancel` succeeds only if it has reached every cell.

Trigger: the start's packets to one cell are held up for a few seconds. With --control they are not."""

import contextlib
import socket
import threading

from rig.workers import CONTROL, PATCH, Zone
from rig.cluster import finish, wait
from rig.stalling_relay import Relay


class FirstConnectionOnly(Relay):
    """The command looks through its first connection. Later ones are held up until `opened` is set."""

    def __init__(self, target):
        self.opened = threading.Event()
        super().__init__(target)

    def _accept(self):
        for number in range(10_000):
            near = self.server.accept()[0]
            if number > 0:
                self.opened.wait()
            with contextlib.suppress(OSError):
                far = socket.create_connection((self.target[0], int(self.target[1])))
                for ends in ((near, far), (far, near)):
                    threading.Thread(target=self._copy, args=ends, daemon=True).start()


def main():
    with Zone() as zone:
        far, (_, relay) = zone.behind_relays([Relay, FirstConnectionOnly])
        if CONTROL:
            relay.opened.set()
        worker = zone.background(*far, "rollout", "start", "k", "--all", "--exec", PATCH)
        has_it = lambda cell: zone.run("--cell", cell, "rollout", "show", "k", check=False).returncode == 0
        assert wait(lambda: has_it("cell-0"), 30)
        assert wait(zone.begun, 30) if CONTROL else not has_it("cell-1")
        if zone.say("rollout", "cancel", "k").returncode != 0:
            return False
        before = zone.begun()
        relay.opened.set()
        while (
            wait(lambda: worker.poll() is not None or len(zone.begun()) > len(zone.ended()), 20)
            and worker.poll() is None
        ):
            count = len(zone.ended())
            zone.end(zone.begun()[-1])
            wait(lambda: len(zone.ended()) > count, 10)
        zone.say("rollout", "show", "k")
        print("Begun before the cancel:", before, "and after it:", zone.begun()[len(before) :])
        return zone.begun() != before


finish(main)
