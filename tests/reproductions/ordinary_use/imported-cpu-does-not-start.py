"""CPUs that libvirt runs on this QEMU are refused by the import, or pass its dry run and then never start.

Trigger: plain use. One domain names the first version of a model, as libvirt 10.9 and later can. The other turns off a
flag that libvirt knows and QEMU does not, as a domain does that was once made by `virsh cpu-baseline`.

What happens: "no host offers [cpu:Nehalem-v1]", though that is the very model that they offer as Nehalem. And for the
flag, the dry run passes, the disks are copied, and the VM is `failed`: QEMU has no property osxsave. libvirt leaves such
flags out. So it goes with ospke, cmt, mbm_total, mbm_local and pconfig.

What should: "The guest keeps its ... CPU model and flags" (from-libvirt.md), and a dry run checks the domain.

With --control the model is Nehalem, and the flag is one that QEMU knows.
"""

from rig.cluster import finish
from rig.qemu_guests import CONTROL
from rig.imports import bootable, disk, domain, say, site

MODEL, FLAG = ("Nehalem", "sse4.2") if CONTROL else ("Nehalem-v1", "osxsave")


def main():
    with site() as at:
        root = disk(bootable(at.old / "db.raw", "BOOTED"))

        def status(name, cpu, *flags):
            text = domain(root, more=f"<cpu mode='custom' match='exact'>{cpu}</cpu>", name=name)
            return say(at.cluster, "vm", "import", "-", "--accept-losses", *flags, input=text).returncode

        is_refused = status("first", f"<model>{MODEL}</model>") != 0
        without = f"<model>Nehalem</model><feature policy='disable' name='{FLAG}'/>"
        return (status("second", without, "--dry-run") == 0 and status("second", without) != 0) or is_refused


finish(main)
