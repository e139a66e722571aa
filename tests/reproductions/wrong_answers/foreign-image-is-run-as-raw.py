"""A VMDK, VDI, VHDX or compressed image is run as a raw disk. The VM is `running`, and nothing says why it does not boot.

Trigger: a bootable disk as other hypervisors and download sites deliver it, under its usual name.

What happens: `vm create` exits with 0, and the VM has no note. The firmware finds nothing to boot, and says so only on
a display that the guest does not have, so the console stays empty.

What should: the image is refused at first use, as a qcow2 image under another name is.

With --control the same disk is given as raw and as qcow2, and boots.
"""

import lzma

from rig.cluster import finish
from rig.powered_site import within
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import qemu_img

# mov dx, 0x3f8; mov al, '!'; out dx, al; hlt; and halt again.
BOOT_SECTOR = bytes.fromhex("baf803 b021 ee f4 ebfd").ljust(510, b"\0") + b"\x55\xaa"


def shows():
    with cluster_with_images() as (cluster, images):
        disk = BOOT_SECTOR.ljust(2**22, b"\0")
        (images / "original").write_bytes(disk)
        silent = []
        for kind in ("raw", "qcow2") if CONTROL else ("vmdk", "vdi", "vhdx", "xz"):
            image = images / f"appliance.{kind}"
            if kind == "xz":
                image.write_bytes(lzma.compress(disk))
            else:
                qemu_img("convert", "-f", "raw", "-O", kind, images / "original", image)
            cluster.run("vm", "create", kind, "--on", "host-0", "--memory", "64MiB", "--disk", image.name, "--no-wait")
            state = cluster.await_state("vm", kind, "RUNNING", "FAILED")["state"]
            log = cluster.dir / "host-0/run" / kind / "console.log"
            spoke = state == "RUNNING" and within(15, log.read_bytes)
            print(f"{image.name}: {state}; anything on its console: {spoke}")
            if state == "RUNNING" and not spoke:
                silent.append(kind)
            cluster.run("vm", "delete", kind)
        return bool(silent)


finish(shows)
