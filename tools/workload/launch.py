"""Sets a run up on this machine, and turns its history into the two files that it leaves behind."""

import asyncio
import gc
import os

from . import CannotRun, history, reference, results, schema
from .fleet import Fleet, Paths
from .machine import delay, emulators, linux, power_panel, sandbox, wall_clock
from .machine.cores import Cores, confined_to
from .machine.network import Fabric, Loopback
from .real_guests import setup as real_guests
from .run import Run

_PROGRAMS = (
    "baton",
    "baton-store",
    "baton-controller",
    "baton-host",
    "baton-vm",
    "baton-device",
    "baton-disk",
    "baton-reference",
)


def launch(plan, programs, out, alongside=None):
    """Returns the exit status. A test may give `alongside`, which makes a coroutine of the fleet, to act meanwhile."""
    _check_machine(plan, programs)
    isolated = _needs_namespaces(plan)

    def work(scratch):
        paths = Paths.under(scratch.memory, programs, logs=out / "logs", disks=scratch.disk, storage=scratch.storage)
        return _run(plan, paths, isolated, out, alongside)

    return sandbox.run(work, isolated)


def _needs_namespaces(plan):
    """For capping, delaying or breaking real links, and for the mounts of a slow storage and of disks that lose power."""
    workload = plan.workload
    capped = any(host.group.link_mbit or workload.network.rack_uplink_mbit for host in plan.real_hosts)
    on_real_nodes = [fault for fault in workload.faults if plan.real_hosts or fault.target in schema.CONTROL_TARGETS]
    has_mounts = bool(plan.real_hosts) and workload.storage.is_slow
    emulated = bool(plan.real_guests) or has_mounts or capped or delay.is_needed(workload.network)
    return emulated or any(fault.kind in (*schema.NETWORK_FAULTS, "power_loss") for fault in on_real_nodes)


def _check_machine(plan, programs):
    needed = (*_PROGRAMS, "baton-hollow") if plan.hollow_processes else _PROGRAMS
    if plan.workload.steps_clocks:
        needed = (*needed, wall_clock.LIBRARY)
    if plan.workload.fence_after_s:
        needed = (*needed, "baton-power", "baton-beat")
        if plan.real_hosts and (tools := power_panel.missing_tools()):
            raise CannotRun(f"fence_after_s needs {', '.join(tools)}; run scripts/install fencing")
    if missing := [name for name in needed if not os.access(programs / name, os.X_OK)]:
        raise CannotRun(f"{programs} lacks {', '.join(missing)}; run scripts/build")
    if plan.real_guests:
        real_guests.check_machine(programs)
    state = sum(vm.nonzero_bytes for vm in plan.real_vms)
    if state > (available := linux.available_memory()):
        raise CannotRun(
            f"the VMs need {state >> 20} MiB of memory, and this machine has {available >> 20} MiB to spare"
        )


def _run(plan, paths, isolated, out, alongside):
    network = Fabric(plan) if isolated else Loopback()
    cores = Cores(len(plan.real_hosts))
    fleet = Fleet(plan, paths, network, host_histories=history.make_files_for_hosts(paths.history), cores=cores)
    fleet.make_certificates()
    fleet.add(plan.nodes)
    if plan.real_guests:
        for cell in plan.cells:
            real_guests.make_images(plan, fleet.storage_of(cell))
        real_guests.make_network(plan, network)
    with confined_to(cores.for_hosts):
        emulating = emulators.start(network, plan, paths.programs, paths.history) if isolated else []

    async def execute():
        async with asyncio.TaskGroup() as tasks:
            other = tasks.create_task(alongside(fleet)) if alongside else None
            await Run(fleet).execute()
            if other:
                other.cancel()
        for node in fleet.nodes.values():
            await node.all_gone()  # The reference VMs need the memory.

    with confined_to(cores.for_control_plane):
        asyncio.run(execute())
    emulators.stop(emulating)
    # A long history is millions of objects, none of them garbage.
    gc.disable()
    events = history.read(paths.history)
    reference.add_expected(plan, events, paths.programs)
    return results.conclude(plan, events, out)
