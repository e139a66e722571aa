"""BatonStoreRolledBack fires when one gauge changes. That was the revision of the new store at which the
restore ended, and every restore of a cluster of about the same size ends at the same one. So a second restore, which loses
writes too, raises no alert. With --control, it is the first restore."""

import re
import urllib.request
from pathlib import Path

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

ALERTS = (Path(__file__).parents[3] / "packaging/alerts.yml").read_text()
GAUGE = re.search(r"BatonStoreRolledBack\n.*changes\((\w+)", ALERTS)[1]


def main():
    with Fleet("--hosts", 2) as c:

        def gauge():
            page = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            text = page.open(f"http://{c.flag('controller-0', '--metrics')}/metrics").read().decode()
            return [line for line in text.splitlines() if line.startswith(GAUGE + " ")]

        c.run("vm", "create", "db", *SMALL)
        if not CONTROL:
            c.backup("monday")
            c.restore("monday")
            c.await_vm("db", "RUNNING")
        c.run("migrate", "db")
        c.backup("friday")
        c.run("host", "cordon", "host-0", "--reason", "this is lost")
        before = wait(gauge, 10)
        assert before, "no controller exports " + GAUGE
        c.restore("friday")
        changed = wait(lambda: gauge() not in ([], before), 10)
        print("before:", before, "after:", gauge())
        return not changed


finish(main)
