"""A firewall cuts one member of the store off from the other two. Prometheus still reaches it. Its etcd runs on without a
leader, so the store has no member to spare, and stops when another restarts. But BatonStoreMemberDown asks only whether
etcd's metrics can be read, and never fires. With --control the member is stopped instead."""

import json
import subprocess
import time
import urllib.request
from pathlib import Path

import rig
from rig.cluster import wait
from rig.data_path import in_own_network
from rig.lost_records import CONTROL
from rig.ports import free_address
from rig.store_members import MEMBERS, Stores

ALERTS = Path(rig.__path__[0]).resolve().parents[2] / "packaging/alerts.yml"
GROUP = "61999"


def scrape(c, member):
    labels = f'{{job="baton-store",instance="{member}"}}'
    try:
        page = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        text = page.open(f"http://{c.flag(member, '--metrics')}/metrics", timeout=5).read().decode()
    except OSError:
        return {"up" + labels: 0}
    plain = [line.split() for line in text.splitlines() if line.startswith("etcd_") and "{" not in line]
    return {"up" + labels: 1} | {name + labels: float(value) for name, value in plain}


def fires(c, samples):
    """Whether it does once those samples have stood for half an hour."""
    series = [{"series": name, "values": f"{value:f}+0x30"} for name, value in samples.items()]
    quiet = {"eval_time": "30m", "alertname": "BatonStoreMemberDown", "exp_alerts": []}
    test = {
        "rule_files": [str(ALERTS)],
        "tests": [{"interval": "1m", "input_series": series, "alert_rule_test": [quiet]}],
    }
    Path(c.top, "test.yml").write_text(json.dumps(test))
    done = subprocess.run(["promtool", "test", "rules", c.top + "/test.yml"], capture_output=True, text=True)
    assert done.returncode == 0 or "store-2" in done.stdout + done.stderr, done
    return done.returncode != 0


def main():
    with Stores("--hosts", 1, "--store-members", 3) as c:
        c.set_command("store-2", ["setpriv", "--regid", GROUP, "--clear-groups", *c.program("store-2")["command"]])
        for member in MEMBERS:
            c.await_members()
            c.set_flag(member, "--metrics", free_address())
            c.restart(member)
        c.await_members()
        assert wait(lambda: '"message":"serving"' in c.log("store-2", '"message"')[-1], 30)

        if CONTROL:
            c.stop("store-2")
        else:
            port = c.flag("store-2", "--metrics").split(":")[1]
            rules = f"type filter hook output priority 0; meta skgid {GROUP} tcp sport != {port} drop"
            # It can still ask its own etcd how that is.
            own = c.addresses()[2].split(":")[1]
            rules = rules.replace("meta", f"tcp sport {own} accept; tcp dport {own} accept; meta")
            subprocess.run(
                ["nft", "-f", "-"], input=f"table ip cut {{ chain out {{ {rules}; }}; }}", text=True, check=True
            )
        time.sleep(30)
        c.await_members("store-0", "store-1")
        assert not c.status("store-2"), "the member still has a leader"
        samples = {name: value for member in MEMBERS for name, value in scrape(c, member).items()}
        print({name: value for name, value in samples.items() if name.startswith(("up", "etcd_server_has_leader"))})
        return not fires(c, samples)


in_own_network(main)
