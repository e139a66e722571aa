"""One guest whose read-only disk was deleted has every sound host avoided, and a drain waits for room that it already has.

Trigger: a guest runs with an installer's ISO attached. Someone tidies the ISO away. Later its host is drained with
--wait-for-room. The three other hosts are empty.

What happens: each destination fails to open the image, and that is recorded as `no_capacity`. All three are listed as
avoided. Five migrations each run to their deadline, and the drain then says that it is waiting for room, and does not
end. The dry run had said that the guest would move.

What should: the failure is the VM's, not a host's. The drain ends, names the image, and no host is blamed.

With --control the ISO stays.
"""

from rig.cluster import finish
from rig.powered_site import within
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest


def shows():
    with cluster_with_images("--hosts", 4) as (cluster, images):
        (images / "install.iso").write_bytes(bytes(2**22))
        Guest(cluster, "db", "--disk", "install.iso,readonly").stat()
        if not CONTROL:
            (images / "install.iso").unlink()

        settings = ("--pause-budget", "2s", "--deadline", "8s")
        dry_run = cluster.run("drain", "host-0", "--dry-run", *settings, status=None).returncode
        drain = cluster.json("drain", "host-0", "--wait-for-room", "--no-wait", *settings)["name"]
        counts = []

        def has_ended():
            counts.append(cluster.run("host", "list").stdout.count("avoided"))
            return cluster.json("drain", "show", drain)["state"] != "RUNNING"

        ended, avoided = within(75, has_ended), max(counts)
        migrations = cluster.json("migration", "list")
        reasons = [each["failure"]["reason"] for each in migrations if each["state"] == "FAILED"]
        print(f"The dry run exited with {dry_run}. The drain has ended: {ended}. Hosts avoided: {avoided} of 3.")
        print(f"{sum(each['attempts'] for each in migrations)} attempts; the migrations failed with {reasons}.")
        return not ended or avoided > 0 or any("NO_CAPACITY" in reason for reason in reasons)


finish(shows)
