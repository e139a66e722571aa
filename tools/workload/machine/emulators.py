"""The processes that delay the network's packets and send the tenants'."""

from .. import CannotRun
from . import delay, tenant_flows, tenants


def start(fabric, plan, programs, history_path):
    return [
        *delay.start(fabric, plan, programs),
        *tenants.start(fabric, plan.workload.network.tenant_share),
        *tenant_flows.start(fabric, plan, history_path),
    ]


def stop(processes):
    if any(process.poll() is not None for process in processes):
        raise CannotRun("the network's delay or tenants stopped before the run's end, so the run would not count")
    for process in processes:
        process.kill()
