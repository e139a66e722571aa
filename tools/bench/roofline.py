"""The contender that shows what the machine's processors could do with a case's bytes."""

import json
import subprocess
from typing import Any

from .cases import Case
from .contenders import Baton

# Their time goes on copying bytes, and not on waiting for a thin link or for devices.
_WORKLOADS = ("fast-host", "big-devices", "big-memory", "one-vm")


class Roofline:
    """tools/roofline, on loopback. The emulated switches of a capped link cost about 0.3 CPU seconds a GiB more."""

    name = "Roofline"

    def __init__(self, this_tree: Baton) -> None:
        self.version = this_tree.version
        self._this_tree = this_tree

    def can_run(self, case: Case) -> bool:
        return case.workload in _WORKLOADS

    def run(self, case: Case, _seed: int, _overrides: list[str]) -> dict[str, Any]:
        vms = case.plan().real_vms
        memory = round(sum(vm.memory_bytes * (1 - vm.group.zero_fraction) for vm in vms))
        devices = max(round(sum(vm.nonzero_bytes for vm in vms)) - memory, 0)
        command = [str(self._this_tree.programs / "baton-roofline"), "--memory", str(memory), "--devices", str(devices)]
        ended = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        if ended.returncode != 0:
            return {"ok": False, "violations": [f"baton-roofline exited {ended.returncode}"]}
        result = json.loads(ended.stdout)
        return {"ok": True, "drain_s": result["seconds"], "cpu_s_per_gib": result["cpu_s_per_gib"]}
