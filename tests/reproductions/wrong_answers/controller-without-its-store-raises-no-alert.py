"""One of two controllers is restarted with an old address of the store, as after a member was replaced. It can serve no call and no host.

A real Prometheus with the packaged rules has no alert, not even a pending one, so the cluster runs on one controller unnoticed.
With --control that controller is stopped instead, which BatonControllerDown sees.
"""

import json
import signal
import socket
import subprocess
import sys
import time
import urllib.request

from rig.cluster import finish
from support.cluster import Cluster
from workload import REPOSITORY


def shows():
    with Cluster("--controller-count", 2) as cluster, socket.socket() as gone:
        targets = [cluster.flag(f"controller-{number}", "--metrics") for number in range(2)]
        settings = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(REPOSITORY / "packaging/alerts.yml")],
            "scrape_configs": [{"job_name": "baton", "static_configs": [{"targets": targets}]}],
        }
        (cluster.dir / "prometheus.yml").write_text(json.dumps(settings))
        address = targets[0].replace("127.0.0.1", "127.0.0.2")
        prometheus = subprocess.Popen(
            [
                "prometheus",
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=tsdb",
                f"--web.listen-address={address}",
            ],
            cwd=cluster.dir,
            stderr=subprocess.DEVNULL,
        )
        try:
            time.sleep(15)
            cluster.kill("controller-1", signal.SIGTERM)
            if "--control" not in sys.argv:
                gone.bind(("127.0.0.1", 0))
                cluster.set_flag("controller-1", "--store", f"127.0.0.1:{gone.getsockname()[1]}")
                cluster.start_only("controller-1")
            time.sleep(40)
            ask = lambda path: json.load(urllib.request.urlopen(f"http://{address}/api/v1/{path}"))["data"]
            alerts = [alert["labels"]["alertname"] for alert in ask("alerts")["alerts"]]
            print(
                "Alerts:",
                alerts,
                "baton_store_healthy:",
                [each["value"][1] for each in ask("query?query=baton_store_healthy")["result"]],
            )
            return not alerts
        finally:
            prometheus.kill()
            prometheus.wait()


finish(shows)
