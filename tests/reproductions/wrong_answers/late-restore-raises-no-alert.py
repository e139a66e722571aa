"""BatonStoreRolledBack fires if a gauge has changed within the last hour. A controller that is out of touch with the store
leaves that gauge out. So if the store is away for an hour before it is restored, or old disks are put under it, the window
holds only the new value, and the alert never fires. The samples are the controller's own, from before, during and after
the outage; promtool spreads them over two hours. With --control, the outage takes ten minutes."""

import json
import subprocess
import urllib.request
from pathlib import Path

import rig
from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

ALERTS = Path(rig.__path__[0]).resolve().parents[2] / "packaging/alerts.yml"
GAUGE = "baton_store_restore"


def main():
    with Fleet("--hosts", 2) as c:

        def scrape():
            page = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            try:
                text = page.open(f"http://{c.flag('controller-0', '--metrics')}/metrics").read().decode()
            except OSError:
                return {}
            return dict(line.rsplit(" ", 1) for line in text.splitlines() if line.startswith("baton_store_"))

        def scrape_once(condition):
            return wait(lambda: (samples := scrape()) and condition(samples) and samples, 30) or {}

        c.run("vm", "create", "db", *SMALL)
        c.copy_store_disk("old")
        c.run("migrate", "db")
        c.run("host", "cordon", "host-0", "--reason", "this is lost")
        before = scrape_once(lambda samples: GAUGE in samples)
        c.stop("store-0")
        during = scrape_once(lambda samples: GAUGE not in samples) or scrape()
        c.mount_store_disk("old")
        c.start("store-0")
        c.await_new_records(None)
        after = scrape_once(lambda samples: samples.get(GAUGE, "0") != "0")
        print("before, during and after:", [samples.get(GAUGE) for samples in (before, during, after)])
        assert before and during and after

        minutes = [before] * 10 + [during] * (10 if CONTROL else 65) + [after] * 30
        series = [
            {"series": name, "values": " ".join(samples.get(name, "_") for samples in minutes)}
            for name in {*before, *after}
        ]
        fired = 'count(count_over_time(ALERTS{alertname="BatonStoreRolledBack",alertstate="firing"}[2h]))'
        case = {"expr": fired, "eval_time": f"{len(minutes) - 1}m", "exp_samples": [{"labels": "{}", "value": 1}]}
        tests = [{"interval": "1m", "input_series": series, "promql_expr_test": [case]}]
        Path(c.top, "test.yml").write_text(json.dumps({"rule_files": [str(ALERTS)], "tests": tests}))
        done = subprocess.run(["promtool", "test", "rules", c.top + "/test.yml"], capture_output=True, text=True)
        print(said := done.stdout + done.stderr)
        assert done.returncode == 0 or "got: nil" in said
        return done.returncode


finish(main)
