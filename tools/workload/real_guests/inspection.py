"""What the runner learns of a real guest by looking at its QEMU through /proc, without asking the service."""

import asyncio
import contextlib
from pathlib import Path

from ..machine import linux
from ..machine.node import Census, Node
from ..plan import MIB, PAGE, Vm

_ZEROS = bytes(PAGE)


def qemus_of(vm: str, node: Node | None = None) -> list[int]:
    """On that node, or on any. A run with real guests sees no processes but its own."""
    pids = Census().of(node) if node else linux.pids()
    return [pid for pid in pids if f"\0guest={vm}," in linux.read_proc(pid, "cmdline")]


async def hindrances(vm: str, node: Node) -> list[str]:
    """What a migration has left on its source. QEMU's thread may take a moment to end after the guest runs again."""
    for _ in range(20):
        found = [what for qemu in qemus_of(vm, node) for what in _hindrances_of(qemu)]
        if not found:
            break
        await asyncio.sleep(0.05)
    return found


def _hindrances_of(qemu: int) -> set[str]:
    found = set()
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{qemu}/task").iterdir():
            status = (thread / "status").read_text()
            if status.startswith("Name:\tmig/src/main"):
                found.add("dirty tracking")
            if "TracerPid:\t0\n" not in status:
                found.add("throttling")
    return found


def nonzero_memory_bytes(vm: Vm, qemu: int) -> int:
    """The floor of a drain needs it."""
    path, start = _place_of_memory(qemu, vm.memory_bytes)
    pages = 0
    with open(path, "rb", buffering=0) as memory:
        memory.seek(start)
        for _ in range(vm.memory_bytes // MIB):
            block = memory.read(MIB)
            pages += sum(not block.startswith(_ZEROS, offset) for offset in range(0, MIB, PAGE))
    return pages * PAGE


def _place_of_memory(qemu: int, size: int) -> tuple[Path, int]:
    """Shared memory is read from its file, since reading it through QEMU's mapping would allocate all of it."""
    for descriptor in Path(f"/proc/{qemu}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if str(descriptor.readlink()).startswith("/memfd:guest-memory"):
                return descriptor, 0
    with open(f"/proc/{qemu}/maps") as maps:
        for line in maps:
            span, permissions = line.split()[:2]
            start, end = (int(address, 16) for address in span.split("-"))
            if end - start == size and permissions == "rw-p":
                return Path(f"/proc/{qemu}/mem"), start
    raise LookupError(f"process {qemu} has no mapping of {size} bytes")
