"""A domain of type kvm is imported onto a host that only emulates, and no loss is listed.

Trigger: the hosts have the documented `qemu = "auto"`, and KVM does not work for their agents, as when the group kvm
was left out of the unit.

What happens: the domain's type is taken as read. The import needs no --accept-losses and exits with 0. Neither it nor
`vm show` says that the guest is emulated, and it can never move live to a host with KVM.

What should: "Whatever else the XML says is listed" (from-libvirt.md).

With --control the domain's type is qemu.
"""

from rig.cluster import finish
from rig.qemu_guests import CONTROL
from rig.imports import bootable, disk, domain, say, site


def main():
    with site() as at:
        for host in ("host-0", "host-1"):
            at.cluster.set_flag(host, "--qemu", "emulation")
            at.cluster.restart(host)
        text = domain(disk(bootable(at.old / "db.raw", "BOOTED")), kind="qemu" if CONTROL else "kvm")
        done = say(at.cluster, "vm", "import", "-", input=text)
        assert done.returncode in (0, 4)
        return done.returncode == 0 and not CONTROL and "emulat" not in done.stdout + done.stderr


finish(main)
