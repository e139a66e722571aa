"""What a run needs before its real guests can boot: images, a network, and their specs.

The guests have one Ethernet segment to themselves. Each host has a bridge, with a cable to one in the runner's
namespace, where the clients are. It is not capped or delayed, and no fault cuts it.
"""

import ipaddress
import os
import shutil
import subprocess
from pathlib import Path
from typing import Any

from .. import REPOSITORY, CannotRun
from ..machine.network import Fabric
from ..plan import MIB, Plan, Vm
from ..specs import vm_spec

BRIDGE = "guests"
HOST_FLAGS = {"--qemu": "auto", "--bridge": BRIDGE}
# What docs/real-guests.md has an operator add to the agent's unit.
HOST_CAPABILITIES = ("net_admin", "net_raw")

_NETWORK = ipaddress.ip_network("198.18.0.0/15")
_BOOT = "console=ttyS0 quiet mitigations=off cryptomgr.notests no_timer_check tsc=reliable"
_DISK_BYTES = 4 * MIB
# What Linux and its initial RAM disk make nonzero; and what they and the firmware leave no program room in.
_SYSTEM_MIB = 56
_RESERVED_MIB = 80
# Above this size Linux uses huge pages, and keeps much more free for them. These are from MemAvailable, at 1 to 8 GiB.
_SMALL_MIB = 512
_RESERVED_IF_LARGE_MIB = 136
_KERNELS_SHARE = 0.025
# From this size a q35 machine has memory above 4 GiB. Linux then has one more zone, and buffers for 32-bit devices.
_SPLIT_FROM_MIB = 2816
_RESERVED_IF_SPLIT_MIB = 104


def check_machine(programs: Path) -> None:
    """Builds the guest, if need be."""
    environment = os.environ | {"BATON_BIN": str(programs)}
    for command in ([str(REPOSITORY / "scripts/build-guest")], [str(programs / "baton-qemu"), "--check"]):
        done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=environment)
        if done.returncode != 0:
            raise CannotRun(f"real guests cannot run here: {done.stdout.strip()[-300:]}")


def make_images(plan: Plan, storage: Path) -> None:
    images = storage / "images"
    images.mkdir(parents=True)
    for name in ("kernel", "initrd"):
        shutil.copy(REPOSITORY / "build/guest" / name, images)
    for vm in plan.real_guests:
        (images / f"{vm.name}.raw").write_bytes(bytes(_DISK_BYTES))


def make_network(plan: Plan, fabric: Fabric) -> None:
    lines = [_bridge(0), f"address add {_NETWORK[1]}/{_NETWORK.prefixlen} dev {BRIDGE}"]
    namespaces = [fabric.namespace_of(host.name) for host in plan.real_hosts]
    for number, namespace in enumerate(namespaces):
        lines.append(f"link add tenant{number} master {BRIDGE} up type veth peer name tenant netns {namespace.path}")
    fabric.core.batch("ip", lines)
    for number, namespace in enumerate(namespaces, start=1):
        namespace.batch("ip", [_bridge(number), f"link set tenant master {BRIDGE} up"])


def _bridge(number: int) -> str:
    return f"link add {BRIDGE} address 02:00:00:01:{number >> 8:02x}:{number & 255:02x} up type bridge"


def addresses(plan: Plan) -> dict[str, str]:
    return {vm.name: str(_NETWORK[number]) for number, vm in enumerate(plan.real_guests, start=2)}


def _room_mib(memory_mib: int) -> int:
    """The most that a guest's program can fill."""
    if memory_mib <= _SMALL_MIB:
        return memory_mib - _RESERVED_MIB
    room = round(memory_mib * (1 - _KERNELS_SHARE)) - _RESERVED_IF_LARGE_MIB
    return room - _RESERVED_IF_SPLIT_MIB if memory_mib >= _SPLIT_FROM_MIB else room


def command_line(vm: Vm, plan: Plan) -> str:
    """Its own program makes the writes that a simulated VM would, though evenly."""
    group, memory_mib = vm.group, vm.memory_bytes // MIB
    fill_mib = max(1, min(round(memory_mib * (1 - group.zero_fraction)) - _SYSTEM_MIB, _room_mib(memory_mib)))
    # A guest can tell whether a device answers as it did before only if that device's state never changes.
    steady = all(not (each.dirty_mib_s or each.shrink) for each in group.devices)
    settings = {
        "address": f"{addresses(plan)[vm.name]}/{_NETWORK.prefixlen}",
        "fill": fill_mib,
        "text": round(group.text_fraction * 1e6),
        "hot": min(fill_mib, max(1, round(memory_mib * group.hot_fraction))),
        "dirty": vm.scaled(group.dirty_mib_s) >> 10,
        "devices": vm.device_count if steady else 0,
    }
    return " ".join([_BOOT, *(f"{name}={value}" for name, value in settings.items())])


def spec_of(vm: Vm, plan: Plan) -> Any:
    spec = vm_spec(vm, plan.workload.seed)
    spec.ClearField("behaviour")
    spec.backend = "qemu"
    spec.qemu.kernel, spec.qemu.initrd = "kernel", "initrd"
    spec.qemu.command_line = command_line(vm, plan)
    spec.qemu.disks.add(image=f"{vm.name}.raw")
    spec.qemu.nics.add(bridge=BRIDGE)
    return spec
