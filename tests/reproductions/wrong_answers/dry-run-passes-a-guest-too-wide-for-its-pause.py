"""A dry run says that a guest would move, though its number of vCPUs, disks and NICs alone rules that out.

Trigger: a guest with 8 vCPUs, 16 disks and 8 NICs, all within the documented limits, and the default pause budget.

What happens: the dry run exits with 0. The drain refuses the guest at once with `pause_budget`, by a formula that
uses only the guest's spec and its accelerator.

What should: the dry run names the guest, as it does one whose simulated devices declare such times.

With --control the guest has one disk and one NIC. Only the dry run and a refusal with no pause are compared, so a busy machine does not matter.
"""

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest, own_network


def shows():
    with own_network("br0", "10.9.0.1/24"), cluster_with_images("--bridge", "br0") as (cluster, images):
        flags = ["--vcpus", "8", *["--nic", "br0"] * (1 if CONTROL else 8)]
        for number in range(1 if CONTROL else 16):
            (images / f"data-{number}.raw").write_bytes(bytes(2**21))
            flags += ["--disk", f"data-{number}.raw"]
        Guest(cluster, "db", *flags, settings="maxcpus=1").stat()

        dry_run = cluster.run("drain", "host-0", "--dry-run", status=None)
        drain = cluster.run("drain", "host-0", "--time-limit", "60s", status=None)
        print(dry_run.stdout, drain.stdout, sep="")
        return dry_run.returncode == 0 and "so the pause would take at least" in drain.stdout


finish(shows)
