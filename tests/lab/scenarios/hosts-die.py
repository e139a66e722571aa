"""A guest's host loses its power, and its next host freezes. Baton fences each by itself, cutting the second one's power,
and the guest boots elsewhere with all that it had synced."""

from lab.cluster import await_hosts, baton, give_outlets
from lab.commands import until
from lab.guests import Writer, a_guest, ask, boot_id, show
from lab.machines import await_boot, emulator_of, freeze, power_off, power_on
from lab.scenario import check, say


def main() -> None:
    give_outlets()
    baton("fencing", "set", "--wait", "20s", "--max-cuts", "5")
    with a_guest(23, "host-0", words="fill=4") as name:
        for fault in (power_off, freeze):
            host, boot, writer = show("vm", name)["host"], boot_id(23), Writer(23)
            writer.await_writes(20)
            fault(host)
            say(host, "is gone")
            until("the guest runs again", lambda: ask(23, "ping", 2), 400)
            say("the guest runs on", show("vm", name)["host"])
            assert boot_id(23) != boot and not emulator_of(host)
            assert len(writer.confirmed) >= 19 and not writer.lost(23)
            power_on(host)
            await_boot(host)
            await_hosts()


check(main)
