"""An operator drains a host that was taken over. That host hands its VM to an honest one with 300 KiB in a field of the machine
state that nobody knows. The destination's VM process keeps the field, and puts it in the journal entry that goes with its claim.
That is over the controller's bound, so the controller ends the honest host's stream; and does so again each time that it attaches
and claims. The honest host's other guests get no write confirmed and it cannot be drained, even once the liar is revoked and
fenced and the honest agent has been restarted. With --control, the same VM is handed over without that field.
Needs python3-grpcio."""

import contextlib
import re
import ssl
import sys
import time

from rig.cluster import finish, pb, unpb, wait
from rig.site_events import SMALL, Site
from rig.wire_tricks import Link, TakenOver, Writer, fixed, packed


def hand_over(c, liar, padding):
    """An empty VM will do. The first attempt's refusal tells it the digest of one."""
    fold = pb(f4=bytes(256)) + (pb(f99=bytes(padding)) if padding else b"")
    attempt, digest = 0, 1
    for _ in range(3):
        attempt, destination, address = liar.attempt("gift", attempt)
        link = Link(c, "host-0", destination, address)
        about, seal = link.offer("gift", attempt), fixed(2, digest)
        liar.change("gift", f1=1, f2=attempt)  # ARM.
        link.send(about + pb(f17=pb(f1=seal, f4=packed(pb(f2=fold)))))  # Finish.
        while not {18, 21} & (answer := link.next()).keys():
            pass
        if 18 in answer:  # Prepared.
            link.send(about + pb(f19=seal))  # Grant.
            return wait(lambda: 20 in link.next(), 5)
        why = unpb(unpb(answer[21])[1])[2].decode()
        if not (told := re.search("holds state with digest ([0-9a-f]+)", why)):
            return print("the destination refused it:", why)
        digest = int(told[1], 16)
        wait(lambda: 8 not in liar.change("gift", f1=0), 5)
        liar.change("gift", f1=6, f2=attempt)  # RELEASE.


def confirmed_writes(c, seconds):
    writer = Writer(c, "host-1", "victim")
    time.sleep(seconds)
    writer.stop = True
    return writer.confirmed, writer.worst()


def main():
    with Site("--hosts", 3) as c:
        c.run("vm", "create", "gift", "--on", "host-0", *SMALL)
        c.run("vm", "create", "victim", "--on", "host-1", *SMALL)
        print("victim's writes in 3 s, and its longest wait, before:", confirmed_writes(c, 3))
        c.power_off("host-0")
        liar = TakenOver(c, "host-0")
        liar.say_it_runs("gift")
        c.run("migrate", "gift", "--to", "host-1", "--no-wait")
        with contextlib.suppress(ConnectionError, ssl.SSLError):  # It would be right to hang up.
            print("host-1 said that it runs the VM:", hand_over(c, liar, 0 if "--control" in sys.argv else 300 << 10))
        time.sleep(3)
        c.run("revoke", "host:host-0")
        c.run("host", "fence", "host-0", "--powered-off", *c.run_of("host-0"))
        c.restart("host-1")
        time.sleep(20)
        count, waited = confirmed_writes(c, 20)
        print(
            f"20 s after the liar was revoked and fenced, and host-1's agent restarted: {count} writes in 20 s, one waited {waited} s"
        )
        moved = c.say("migrate", "victim", "--to", "host-2", "--deadline", "5s")
        c.say("host", "list")
        c.say("vm", "list")
        print(*c.log("controller-0", "refused a host")[-1:])
        return waited > 3 or not c.is_attached("host-1") or not moved or moved.returncode != 0


finish(main)
