"""A script uncordons a host, and then drains it. Between the two, its link grows slow on the way back, as when a download
fills it. docs/limits.md allows the drain to be refused because of the script's own last command. But then it must have
changed nothing, and a repeat over the same link must work. With --control, the link stays quick, and the first try must work."""

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet, Wire


class SlowOnTheWayBack(Wire):
    def take(self, source, on_the_way):
        is_far = source.getsockname() != self.server.getsockname()
        (self.back if is_far else super()).take(source, on_the_way)


def main():
    with Fleet("--hosts", 2) as c:
        wire = SlowOnTheWayBack(c.state()["controllers"][0])
        wire.back = Wire(wire.to)
        c.run(*c.via(wire.address), "host", "cordon", "host-0", "--reason", "repair")
        c.run(*c.via(wire.address), "host", "uncordon", "host-0")
        wire.back.delay = 0 if CONTROL else 0.5
        drain = lambda: c.say(*c.via(wire.address), "drain", "host-0", "--no-wait").returncode
        first = drain()
        if CONTROL or first != 4:
            return first != 0
        return c.json("host", "show", "host-0")["cordons"] or drain() != 0


finish(main)
