"""`baton vm write` says "Confirmed." for a slot or a value other than the one that it was given. A number with a leading zero is
read as octal, so slot 010 overwrites the confirmed value of slot 8, and a value of over 64 bits is cut down. With --control, the
numbers have no leading zeros, and fit."""

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 1) as c:
        c.run("vm", "create", "db", *SMALL)
        writes = [("8", "111"), ("010", "222"), ("1", "0100"), ("2", "99999999999999999999"), ("3", "-1")]
        if CONTROL:
            writes = [("8", "111"), ("10", "222"), ("1", "100"), ("2", "9999999999999999999")]
        confirmed = [(slot, value) for slot, value in writes if c.say("vm", "write", "db", slot, value).returncode == 0]
        found = {(slot, value): c.guest("host-0/run", "db", f"read {int(slot)}") for slot, value in confirmed}
        print(found)
        return any(answer != f"ok {int(value)}" for (_, value), answer in found.items())


finish(main)
