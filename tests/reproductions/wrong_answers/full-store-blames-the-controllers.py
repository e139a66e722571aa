"""The store is at its quota, and the controller is up and answers reads. A change, here the revocation of a stolen certificate, ends with
"no controller answered ... Check that they run, and that --controllers and --certs are this cluster's". Neither it nor `cluster show`
says that the store is full, though the controller has logged that. With --control the quota is not reached."""

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 1) as c:
        c.run("vm", "create", "db", *SMALL)
        c.set_flag("store-0", "--history", "1h")
        c.set_flag("store-0", "--quota", "1GiB" if CONTROL else "128KiB")
        c.restart("store-0")
        is_full = lambda: c.log("controller-0", "the store has reached its quota")
        for value in range(100 if CONTROL else 5000):
            if c.guest("host-0/run", "db", f"write 1 {value}", 1) != "ok" and is_full():
                break
        assert CONTROL or is_full()
        done = c.say("revoke", "operator:bob", "--reason", "stolen", "--timeout", "15s")
        assert c.say("cluster", "show").returncode == 0
        return done.returncode != 0 and "quota" not in done.stderr and "full" not in done.stderr


finish(main)
