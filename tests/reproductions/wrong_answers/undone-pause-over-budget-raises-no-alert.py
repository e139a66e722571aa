"""packaging/alerts.yml: BatonPauseOverBudget fires if "a guest was paused for longer than its budget". A source host
stands still for 3 s in a pause, which is then undone. A real Prometheus with those rules raises nothing, and the
migration says that its guest lost 0.3 s in all. With --control, it stands still a moment later, in the handover."""

import json
import shutil
import subprocess
import time
import urllib.parse
import urllib.request

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.ports import free_address
from rig.site_events import SMALL
from workload import REPOSITORY


def start_prometheus(c):
    """Returns a function that gives the labels of each result of a query."""
    assert shutil.which("prometheus"), "it needs prometheus"
    address, config = free_address(), c.top + "/prometheus.yml"
    job = {"job_name": "baton", "static_configs": [{"targets": [c.flag("controller-0", "--metrics")]}]}
    often = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    with open(config, "w") as file:
        json.dump(
            {"global": often, "rule_files": [f"{REPOSITORY}/packaging/alerts.yml"], "scrape_configs": [job]}, file
        )
    flags = ["--config.file", config, "--storage.tsdb.path", c.top + "/tsdb", "--web.listen-address", address]
    c.undo.append(subprocess.Popen(["prometheus", *flags], stderr=subprocess.DEVNULL).kill)

    def query(text):
        try:
            url = f"http://{address}/api/v1/query?query={urllib.parse.quote(text)}"
            answer = json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url))
        except OSError:
            return []
        return [result["metric"] for result in answer["data"]["result"]]

    assert wait(lambda: query("count_over_time(baton_pauses_over_budget_total[1m]) > 1"), 60)
    return query


def main():
    with Fleet() as c:
        c.allow_holding("host-0")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        query = start_prometheus(c)
        open(f"{c.points}/source-{'handover' if CONTROL else 'paused'}", "w").close()
        c.run("migrate", "db", "--no-wait")
        with c.runner.accept()[0], c.frozen(c.vm_pid("host-0", "db")), c.frozen(c.program("host-0")["pid"]):
            time.sleep(3)
        assert c.say("migration", "watch", "db").returncode == 0
        assert wait(lambda: query("baton_migrations_completed_total == 1"), 30)
        alerts = wait(lambda: query('ALERTS{alertname="BatonPauseOverBudget"}'), 8)
        print("alerts:", alerts)
        return not alerts


finish(main)
