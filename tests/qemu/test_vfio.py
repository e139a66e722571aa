"""What an operator is told of VFIO devices that are missing. Guests that have some run only in the lab."""

from support.cluster import Cluster, eventually
from support.real_guests import Guest, fill_with_images

ABSENT = "fffff:ff:1f.7"


def test_a_host_whose_device_is_missing_says_so_and_keeps_its_guests(tmp_path):
    def shown():
        return cluster.run("host", "show", "host-0").stdout

    with Cluster("--images", fill_with_images(tmp_path)) as cluster:
        guest = Guest(cluster, "web")
        guest.stat()
        qemus = guest.qemu_pids()
        cluster.restart("host-0", "--vfio", f"gpu={ABSENT}", "--vfio-tag", "gpu=firmware-1")
        eventually(lambda: f"Left out of gpu: there is no PCI device {ABSENT}" in shown(), "the host's report")
        assert "vfio:gpu: 0 in use and 0 free, of 0" in shown() and "firmware-1" in shown()
        assert guest.answers() and guest.qemu_pids() == qemus

        refusals = {
            "gpu=2": "enough free devices (2 of model vfio:gpu)",
            "nic": "device models [vfio:nic]",
            "gpu=0": "at least 1",
            "gpu=many": "give MODEL or MODEL=COUNT",
        }
        for devices, reason in refusals.items():
            refused = cluster.run("vm", "create", "db", "--kernel", "kernel", "--vfio", devices, status=None)
            assert refused.returncode != 0 and reason in refused.stderr
