"""`baton_migrations_completed_total` and `baton_migrations_failed_total` count how migrations ended, and four alerts rest on them
and on the pauses that are counted with them. The controller loses its connection to the store just after the store has taken the
write that ends a migration. That migration is listed as failed, and never counted. With --control, the connection stays."""

import time
import urllib.request

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2, "--slots", 40) as c:
        wire = c.wire_to_store("controller-0")

        def counted():
            page = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            lines = page.open(f"http://{c.flag('controller-0', '--metrics')}/metrics").read().decode().splitlines()
            names = "baton_migrations_completed_total", "baton_migrations_failed_total"
            return sum(int(line.split()[-1]) for line in lines if line.startswith(names))

        def ended():
            return len(c.json("migration", "list", "--state", "completed,failed"))

        c.run("vm", "create", "db", "--count", 20, "--on", "host-0", *SMALL, "--devices", 1, "--load", "10m")
        wire.delay = 0.05
        controller = c.program("controller-0")["pid"]
        for _ in range(4):
            commands = [c.in_background("migrate", f"db-{i}", "--deadline", f"{1000 + 50 * i}ms") for i in range(20)]
            wait(lambda: any(command.poll() is not None for command in commands), 30)
            if not CONTROL:
                wire.cut()
                time.sleep(0.1)
                wire.heal()
            assert all(command.wait(60) == 1 for command in commands)
            if not wait(lambda: counted() == ended(), 8):
                break
        print(f"{ended()} migrations have ended, and {counted()} were counted")
        assert not c.log("controller-0", "store_replaced") and controller == c.program("controller-0")["pid"]
        return counted() != ended()


finish(main)
