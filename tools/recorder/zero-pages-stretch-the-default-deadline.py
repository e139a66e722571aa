"""A livelocked migration's default deadline is doubled again and again if the VM has memory that it never touched.

Trigger: plain use. A VM of 1 GiB, nine tenths of it zero pages, has a device that regrows faster than it loads, and
is migrated with no --deadline. With --real it is a real guest of the default size, which is mostly zero pages too.

What happens: its first copy is over in a second or two. But zero pages are not sent, so the planner, which compares
bytes sent with the VM's size, thinks that the first copy is still moving. It doubles the deadline at 40 s, 80 s and
so on, up to 68 minutes for each GiB. Half time keeps receding, so the livelock is not ended.

What should: "A guest that never converges gains nothing, since its first copy ends" (design.md). It is `stalled`
after about a minute.

With --control the VM has no zero pages.
"""

import sys

from guests_rig import CONTROL, cluster_with_images, conclude, within
from support.real_guests import Guest

VM = f"""[[vms]]
group = "db"
memory_mib = 1024
zero_fraction = {0.0 if CONTROL else 0.9}
devices = [{{ count = 1, initial_mib = 0.1, load_ms = 900, regrow = [{{ mib = 0.02, every_ms = 100, driven_by = "device" }}] }}]
"""


def shows():
    with cluster_with_images() as (cluster, folder):
        if "--real" in sys.argv:
            storm = ("--devices", 1, "--load", "900ms", "--regrow", "16KiB", "--regrow-every", "100ms")
            cluster.run("vm", "create", "db-0", "--kernel", "kernel", "--initrd", "initrd", "--append", "console=ttyS0", *storm)
            Guest.existing(cluster, "db-0").stat()
        else:
            (folder / "db.toml").write_text(VM)
            cluster.run("vm", "create", "--file", folder / "db.toml", "--on", "host-0")
        first = cluster.json("migrate", "db-0", "--no-wait")

        def shown():
            return cluster.json("migration", "show", first["name"])

        def doubled_twice():
            return int(shown()["settings"]["deadline_ms"]) > 3 * int(first["settings"]["deadline_ms"])

        assert within(100, lambda: shown()["state"] == "FAILED" or doubled_twice())
        last = shown()
        print(cluster.run("migration", "show", first["name"]).stdout)
        return last["state"] == "RUNNING" and int(last["progress"]["memory_bytes_left"]) == 0


conclude(shows)
