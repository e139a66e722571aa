"""The machine that baton-qemu makes for a workload's guest, in libvirt's words."""

import re
from pathlib import Path
from xml.sax.saxutils import escape, quoteattr

from ..plan import Plan, Vm
from ..real_guests import setup


def on_cores(xml: str, cores: list[int]) -> str:
    """libvirt lets QEMU run on every core of the machine, whatever its own, unless the definition names some."""
    return re.sub(r"<vcpu\b[^>]*>", f'<vcpu placement="static" cpuset="{",".join(map(str, cores))}">', xml)


def xml_of(vm: Vm, plan: Plan, images: Path) -> str:
    return f"""
<domain type="qemu">
  <name>{vm.name}</name>
  <memory unit="b">{vm.memory_bytes}</memory>
  <vcpu>1</vcpu>
  <os>
    <type arch="x86_64" machine="pc-q35-10.0">hvm</type>
    <kernel>{escape(str(images / "kernel"))}</kernel>
    <initrd>{escape(str(images / "initrd"))}</initrd>
    <cmdline>{setup.command_line(vm, plan)}</cmdline>
  </os>
  <features><acpi/><tcg><tb-cache unit="MiB">64</tb-cache></tcg></features>
  <cpu check="none"><model>qemu64</model></cpu>
  <devices>
    <interface type="bridge">
      <source bridge="{setup.BRIDGE}"/><model type="virtio"/><rom enabled="no"/><address type="pci" slot="1"/>
    </interface>
    <disk type="file">
      <driver type="raw" cache="none"/><source file={quoteattr(str(images / f"{vm.name}.raw"))}/>
      <target dev="vda" bus="virtio"/><address type="pci" slot="2"/>
    </disk>
    <rng model="virtio"><backend model="builtin"/><address type="pci" slot="3"/></rng>
    <serial type="null"/>
    <controller type="usb" model="none"/>
    <memballoon model="virtio" freePageReporting="on"><address type="pci" slot="4"/></memballoon>
  </devices>
</domain>
"""
