"""The processes that delay the network's packets and send the tenants'."""

from pathlib import Path
from subprocess import Popen

from .. import CannotRun
from ..plan import Plan
from . import delay, tenant_flows, tenants
from .network import Fabric


def start(fabric: Fabric, plan: Plan, programs: Path, history_path: Path) -> list[Popen[bytes]]:
    return [
        *delay.start(fabric, plan, programs),
        *tenants.start(fabric, plan.workload.network.tenant_share),
        *tenant_flows.start(fabric, plan, history_path),
    ]


def stop(processes: list[Popen[bytes]]) -> None:
    if any(process.poll() is not None for process in processes):
        raise CannotRun("the network's delay or tenants stopped before the run's end, so the run would not count")
    for process in processes:
        process.kill()
