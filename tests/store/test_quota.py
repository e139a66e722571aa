"""The alert on the store's size reads metrics that a real member serves."""

import re
import urllib.request

from support.cluster import REPOSITORY
from reproductions.rig.ports import free_address


def test_a_member_serves_the_metrics_that_the_alert_needs(cluster):
    address = free_address()
    cluster.restart("store-0", "--metrics", address, "--quota", "1GiB")
    cluster.run("host", "list", "--timeout", "2m")
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics") as page:
        values = dict(re.findall(r"^(etcd_\w+) (.+)", page.read().decode(), re.M))
    used, quota, has_leader = re.findall(r"etcd_\w+", (REPOSITORY / "packaging/alerts.yml").read_text())
    assert float(values[has_leader]) == 1
    assert 0 < float(values[used]) < float(values[quota]) == 1 << 30
