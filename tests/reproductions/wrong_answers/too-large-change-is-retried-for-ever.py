"""docs/security.md: "A write that the store turns away as too large fails alone, and an API call that made it is refused and not
retried." On Debian's etcd with its default limit of 128 operations, one operator cordons each of 8 hosts 16 times (32 are allowed),
and `baton host uncordon --rack` is to lift those. etcd turns the write away. The controller sends it again and again, thousands of
times, and says UNAVAILABLE; the command exits with 5, "no controller answered", and advises repeating it, which can never work.
Needs `etcd` on PATH. With --control, each host has 8 cordons."""

import sys

from rig.cluster import finish
from rig.site_events import Site
from rig.stock_etcd import metric, move_to_stock_etcd


def main():
    with Site("--hosts", 8) as c:
        move_to_stock_etcd(c)
        for host in range(8):
            for i in range(8 if "--control" in sys.argv else 16):
                c.run("host", "cordon", f"host-{host}", "--reason", f"ticket {i}")
        unknown = lambda: metric(c, 'baton_store_transactions_total{outcome="unknown"}')
        before = unknown()
        done = c.run("host", "uncordon", "--rack", "rack-0", check=False)
        print(
            f"$ baton host uncordon --rack rack-0   -> exit {done.returncode}\n{(done.stdout + done.stderr).rstrip()[:400]}"
        )
        print(f"writes that the controller counted as of unknown outcome meanwhile: {unknown() - before:.0f}")
        assert c.say("host", "uncordon", "host-0").returncode == 0, "the cluster is not well"
        return done.returncode == 5


finish(main)
