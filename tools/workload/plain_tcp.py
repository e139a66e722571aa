"""What plain TCP takes to carry a drain's bytes over the workload's network, beside its tenants. Baton does not run.

Each source copies its VMs two at a time, each on a new connection to the destination that has the fewest transfers for
its link's rate. There is no TLS, dirtying, device or pause, and nothing is scheduled.
"""

import concurrent.futures
import json
import math
import threading
import time
from pathlib import Path
from typing import Any

from . import CannotRun, history, schema
from .checker.floor import ScoredDrain, predicted_floor_s
from .checker.tenants import goodput_kept
from .machine import emulators, sandbox, tenant_flows
from .machine.network import Fabric
from .plan import Host, Plan, Vm

ALGORITHMS = ("cubic", "bbr")
_COPIES_AT_ONCE = 2


def obstacle(plan: Plan, algorithm: str) -> str | None:
    """Why plain TCP cannot stand in for this workload, or None."""
    workload = plan.workload
    if algorithm == "bbr" and workload.network.stock_kernel:
        return "a stock kernel has no BBR"
    if workload.faults or plan.hollow_processes:
        return "it runs without faults, and only between real hosts"
    drains = [action for action in workload.actions if isinstance(action, schema.Drain) and not action.hosts]
    if len(drains) < len(workload.actions) or len({drain.at_s for drain in drains}) != 1:
        return "the only actions must be drains of whole groups, all at one time"
    if {drain.drain for drain in drains} != _source_groups(plan) or not destinations(plan):
        return "the drained groups must be those that have VMs, and there must be another"
    return None


def launch(plan: Plan, algorithm: str, programs: Path, out: Path) -> int:
    """Writes summary.json, with only the figures that apply. Returns the exit status."""
    if problem := obstacle(plan, algorithm):
        raise CannotRun(f"--plain-tcp cannot run this workload: {problem}")

    def work(scratch: sandbox.Scratch) -> int:
        summary = _measure(plan, algorithm, programs, history.History(scratch.memory / "history").path)
        (out / "summary.json").write_text(json.dumps(summary, indent=2) + "\n")
        print(f"{plan.workload.name}, seed {plan.workload.seed}, plain {algorithm}: {json.dumps(summary)}")
        return 0 if summary["ok"] else 1

    return int(sandbox.run(work, isolated=True))


def _source_groups(plan: Plan) -> set[str]:
    return {vm.host.group.group for vm in plan.vms.values()}


def destinations(plan: Plan) -> list[Host]:
    sources = _source_groups(plan)
    return [host for host in plan.real_hosts if host.group.group not in sources]


def _measure(plan: Plan, algorithm: str, programs: Path, history_path: Path) -> dict[str, Any]:
    fabric = Fabric(plan)
    running = emulators.start(fabric, plan, programs, history_path)
    if plan.tenant_flows:
        time.sleep(schema.TENANT_WARM_UP_S + plan.workload.actions[0].at_s)
    began = time.monotonic()
    failure = _Copier(fabric, plan, algorithm).copy_all()
    drain = ScoredDrain(began, time.monotonic(), predicted_floor_s(plan) or None)
    emulators.stop(running)
    if failure:
        return {"ok": False, "violations": [failure]}
    figures = {
        "drain_s": drain.ended - began,
        "floor_s": drain.floor_s,
        "drain_over_floor": drain.floor_s and (drain.ended - began) / drain.floor_s,
        "tenants_kept": goodput_kept(history.read(history_path), [drain]),
    }
    return {"ok": True, "violations": []} | {name: value and round(value, 4) for name, value in figures.items()}


class _Copier:
    def __init__(self, fabric: Fabric, plan: Plan, algorithm: str) -> None:
        self._fabric = fabric
        self._plan = plan
        self._algorithm = algorithm
        self._transfers = dict.fromkeys(destinations(plan), 0)
        self._counting = threading.Lock()
        self._zeros = tenant_flows.zeros()

    def copy_all(self) -> str | None:
        """Returns what went wrong, or None. Unfinished copies end with the sandbox."""
        sources = {name: concurrent.futures.ThreadPoolExecutor(_COPIES_AT_ONCE) for name in self._plan.hosts}
        copies = [sources[vm.host.name].submit(self._copy, vm) for vm in self._plan.vms.values()]
        done, unfinished = concurrent.futures.wait(copies, self._plan.workload.limit_s, "FIRST_EXCEPTION")
        for copy in done:
            try:
                copy.result()
            except OSError as error:
                return f"a connection failed: {error}"
        return f"limit_s ran out with {len(unfinished)} VMs left" if unfinished else None

    def _copy(self, vm: Vm) -> None:
        with self._counting:
            destination = min(self._transfers, key=self._load_with_one_more)
            self._transfers[destination] += 1
        sender, receiver = tenant_flows.connect(self._fabric, vm.host, destination, self._algorithm)
        with concurrent.futures.ThreadPoolExecutor(1) as reader, receiver:
            with sender:
                discarding = reader.submit(tenant_flows.discard, receiver)
                tenant_flows.send(sender, self._zeros, vm.nonzero_bytes)
            discarding.result()
        with self._counting:
            self._transfers[destination] -= 1

    def _load_with_one_more(self, host: Host) -> tuple[float, int]:
        transfers = self._transfers[host] + 1
        return transfers / (host.group.link_mbit or math.inf), transfers
