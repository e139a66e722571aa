"""An imported q35 guest finds its NIC at another PCI address, so Linux renames it, and the import lists no loss.

Trigger: plain use. The domain has one device of old PCI, here a watchdog. libvirt then puts a pcie-to-pci-bridge on its
first root port, and the NIC on its second. The XML says bus='0x02', which is the index of a controller. The firmware
numbers buses in the order in which it finds them, so under libvirt 11.3 this guest has its NIC at 03:00.0, as enp3s0.

What happens: the import takes the index for the bus's number, and drops the PCI controllers unlisted. The NIC is at
02:00.0, as enp2s0. A guest whose network settings name enp3s0 comes up with no network.

What should: "On a q35 machine the NICs also keep their names", and "Whatever else the XML says is listed"
(from-libvirt.md). Either the address is kept, or a loss names the NIC.

With --control the domain has no bridge, and the NIC was at 02:00.0.
"""

import re

from rig.cluster import finish
from rig.qemu_guests import CONTROL
from support.cluster import eventually
from support.real_guests import Guest
from rig.imports import domain, plan, say, site


def address(bus, slot=0, function=0):
    return f"<address type='pci' domain='0x0000' bus='{bus:#04x}' slot='{slot:#04x}' function='{function:#x}'/>"


def controller(index, model, at):
    return f"<controller type='pci' index='{index}' model='{model}'>{at}</controller>\n"


DEVICES = "<controller type='pci' index='0' model='pcie-root'/>\n"
DEVICES += controller(1, "pcie-root-port", address(0, 1, 0)) + controller(2, "pcie-root-port", address(0, 1, 1))
DEVICES += "<interface type='bridge'><mac address='52:54:00:00:00:01'/><source bridge='br0'/><model type='virtio'/>"
DEVICES += f"{address(2)}</interface>\n"
if not CONTROL:
    DEVICES += controller(3, "pcie-to-pci-bridge", address(1))
    DEVICES += f"<watchdog model='i6300esb' action='reset'>{address(3, 1)}</watchdog>"
UNDER_LIBVIRT = "02:00.0" if CONTROL else "03:00.0"


def main():
    with site() as at:
        text = domain(DEVICES, kernel_in=at.old)
        found = plan(at.cluster, text)
        if any(
            "interface" in each["what"] or "NIC" in each["meaning"] for each in found["losses"] + found["obstacles"]
        ):
            return False
        assert say(at.cluster, "vm", "import", "-", "--accept-losses", input=text).returncode == 0
        guest = Guest.existing(at.cluster, "db")
        guest.stat()
        guest.type("readlink -f /sys/class/net/eth0/device")
        seen = eventually(lambda: re.search(r"0000:(..:..\..)/virtio", guest.console_log().read_text()), "the NIC")[1]
        print(f"The NIC was at {UNDER_LIBVIRT}, and is at {seen}.")
        return seen != UNDER_LIBVIRT


finish(main)
