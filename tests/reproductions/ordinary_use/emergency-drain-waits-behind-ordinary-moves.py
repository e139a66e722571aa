"""No fault. The fleet is at its --fleet-limit, with twelve migrations of the lowest priority queued. An operator drains a host with
--emergency; its VM has priority 1000. That should get the next place under the limit. But only a queued `baton migrate` can claim
that place, and a drain looks for one far less often, so it waits while the others pass it one after another.
With --control the VM is moved by `baton migrate --emergency` instead."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL, hosts
from rig.site_events import SMALL
from rig.maintained_fleet import Maintained

OTHERS = 12


def main():
    with Maintained("--hosts", 4) as c:
        c.set_flag("controller-0", "--fleet-limit", "1")
        c.restart("controller-0")
        for host in hosts(0, 3):
            c.await_host(host, "UP")
        c.run("vm", "create", "db", "--count", 3, "--on", "host-0", "--priority", 1000, *SMALL)
        c.run("vm", "create", "batch", "--count", OTHERS, "--on", "host-1", "--priority", -1000, *SMALL)
        c.run("host", "set", "host-1", "--cap", "24Mbit/s")
        for i in range(OTHERS):
            c.run("migrate", f"batch-{i}", "--to", "host-2", "--no-wait")
        if CONTROL:
            for i in range(3):
                c.run("migrate", f"db-{i}", "--emergency", "--no-wait")
        else:
            c.run("drain", "host-0", "--emergency", "--no-wait")
        queued = {
            m["name"] for m in c.json("migration", "list") if m["state"] == "QUEUED" and m["vm"].startswith("batch")
        }
        assert len(queued) > OTHERS / 2
        assert wait(lambda: "host-0" not in c.places().values(), 90)
        begun = sorted(
            (m for m in c.json("migration", "list") if int(m["started_at"])), key=lambda m: int(m["started_at"])
        )
        print("began in this order:", *(m["vm"] for m in begun))
        last = max(i for i, m in enumerate(begun) if m["vm"].startswith("db"))
        passed = [m["vm"] for m in begun[:last] if m["name"] in queued]
        print(f"{len(passed)} queued migrations of priority -1000 began while a VM of the emergency waited")
        return len(passed) > 1


finish(main)
