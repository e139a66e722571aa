"""A drain waits for ever, since its only room is on a host that is away. docs/runbook.md says that `BatonDrainStuck` fires
for a stuck drain. But that rule needs no migration to complete anywhere for 25 minutes, which never happens in a fleet that
makes 6,000 an hour. This reads the controller's metrics twice, with one unrelated migration in between, carries them on
for an hour, and gives them to the rules. It needs `promtool`, and the checkout as its directory. With --control nothing
else migrates."""

import json
import os
import subprocess
import sys
import time
import urllib.request

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 3, "--models", "a1,b1") as c:

        def metrics():
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            lines = opener.open(f"http://{c.flag('controller-0', '--metrics')}/metrics").read().decode().splitlines()
            return {
                line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1]) for line in lines if line.startswith("baton_")
            }

        for host in ("host-1", "host-2"):
            c.run("vm", "create", "on-" + host, "--on", host, *SMALL)
        c.add_host("host-3")
        for host in ("host-1", "host-2"):
            c.stop(host)
            c.set_flag(host, "--models", "b1")
            c.start(host)
            assert wait(lambda: c.ask("host", "show", host).get("spec", {}).get("device_models") == ["b1"], 20)
        c.run("vm", "create", "db", "--on", "host-0", *SMALL, "--devices", 1)
        c.power_off("host-3")
        c.await_host("host-3", "UNREACHABLE")
        drain = c.json("drain", "host-0", "--no-wait")["name"]
        time.sleep(3)
        first, began = metrics(), time.monotonic()
        if "--control" not in sys.argv:
            c.run("migrate", "on-host-1", "--to", "host-2")
        time.sleep(20)
        second, minutes = metrics(), (time.monotonic() - began) / 60
        view = c.ask("drain", "show", drain)
        print("the drain is", view["state"], "-", view.get("waiting_for"))
        if view["state"] != "RUNNING":
            return False

        rise = lambda name: max(second[name] - first.get(name, 0), 0) / minutes
        series = [{"series": name, "values": f"{value:f}+{rise(name):f}x60"} for name, value in second.items()]
        check = {
            "expr": 'count(ALERTS{alertstate="firing",alertname=~"BatonDrain.*"}) > bool 0',
            "eval_time": "60m",
            "exp_samples": [{"labels": "{}", "value": 1}],
        }
        with open(c.top + "/test.yml", "w") as file:
            json.dump(
                {
                    "rule_files": [os.path.abspath("packaging/alerts.yml")],
                    "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [check]}],
                },
                file,
            )
        assert os.path.exists("packaging/alerts.yml"), "run it in the checkout"
        done = subprocess.run(["promtool", "test", "rules", c.top + "/test.yml"], capture_output=True, text=True)
        assert done.returncode == 0 or "got: nil" in done.stdout + done.stderr, done.stdout + done.stderr
        print("an alert about the drain fires within an hour:", done.returncode == 0)
        return done.returncode != 0


finish(main)
