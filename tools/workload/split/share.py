"""One machine's share of a workload. It may be killed at any moment, and started again with the same flags."""

import asyncio
import os
import signal
import time
from collections.abc import Iterator

from .. import CannotRun, schema
from ..clients import writers
from ..fleet import Fleet, Paths
from ..history import History
from ..machine import linux, sandbox
from ..machine.worker import sleep_unless
from ..observers.inspection import Inspector
from ..observers.tracker import Tracker
from ..observers.usage import ProgramDied, Usage
from ..plan import Plan
from ..run import Run
from . import part
from .faults import FaultsElsewhere
from .layout import Layout
from .rollouts import RolloutsElsewhere

EVENTS = "events.jsonl"
_LAST_LOOK_S = 120

_EMULATED_NETWORK_KEYS = ("rack_uplink_mbit", "tenant_flows", "rtt_ms", "jitter_ms", "loss")
_FAULTS_OF_ANY_NODE = ("kill", "crash", "pause")


def make_certificates(plan, programs, directory):
    Fleet(plan, Paths.under(directory, programs, certificates=directory), None).make_certificates()
    return 0


def launch(plan, programs, arguments):
    _check(plan, arguments)
    layout = Layout(plan, arguments.machines)
    if not arguments.storage and plan.hosts.keys() & layout.nodes_of(arguments.share):
        raise CannotRun("a share with hosts needs --storage: a folder that all their machines have mounted")
    out = arguments.out.resolve()
    (out / "logs").mkdir(parents=True, exist_ok=True)

    def work(scratch):
        paths = Paths.under(
            scratch.memory,
            programs,
            logs=out / "logs",
            history=out / EVENTS,
            disks=arguments.data or scratch.disk,
            storage=arguments.storage and arguments.storage.resolve(),
            certificates=arguments.certs,
        )
        history = _begin_history(paths.history, arguments.share, layout.nodes_of(arguments.share))
        fleet = Fleet(plan, paths, layout, arguments.site)
        if arguments.share == 0:
            return asyncio.run(_drive(fleet))
        fleet.add(layout.nodes_of(arguments.share))
        return asyncio.run(_serve(fleet, history, out, arguments.share))

    return sandbox.run(work, isolated=False)


def _check(plan, arguments):
    workload = plan.workload
    if not 0 <= arguments.share < len(arguments.machines):
        raise CannotRun(f"--share must be below {len(arguments.machines)}, the number of --machines")
    if workload.tls and not arguments.certs:
        raise CannotRun("--share needs --certs: make them once with --make-certs, and copy them to every machine")
    if key := next(_keys_for_one_machine(plan), None):
        raise CannotRun(f"{key} works on one machine only; see Several machines in workloads/README.md")


def _keys_for_one_machine(plan: Plan) -> Iterator[str]:
    workload = plan.workload
    yield from (f"network.{key}" for key in _EMULATED_NETWORK_KEYS if getattr(workload.network, key))
    if workload.storage.is_slow:
        yield "storage"
    if any(host.group.link_mbit for host in plan.real_hosts):
        yield "hosts.link_mbit, unless they are hollow,"
    if workload.fence_after_s and plan.real_hosts:
        yield "fence_after_s, unless all hosts are hollow,"
    maintained = set()
    for number, action in enumerate(workload.actions):
        if isinstance(action, schema.Restore) or (isinstance(action, schema.Rollout) and action.waves):
            yield f"actions.{number}"
        elif isinstance(action, schema.Rollout):
            maintained |= {action.rollout, "any"}
    for number, fault in enumerate(workload.faults):
        kinds = _FAULTS_OF_ANY_NODE if fault.target in schema.CONTROL_TARGETS else (*_FAULTS_OF_ANY_NODE, "destroy")
        aims_at_migration = fault.phase != "any" or fault.target in schema.ROLES
        # The driver takes a host's new run for the end of its maintenance.
        if fault.kind not in kinds or fault.every_s or aims_at_migration or fault.target in maintained:
            yield f"faults.{number}"


def _begin_history(path, share, nodes):
    with open(path, "a") as file:
        file.write("\n")  # The last life may have ended in the middle of a line.
    history = History(path)
    history.record("share", share=share, nodes=nodes, since_1970=time.time() - time.monotonic())
    return history


async def _drive(fleet):
    return 0 if await Run(fleet, FaultsElsewhere, RolloutsElsewhere).execute() else 1


async def _serve(fleet, history, out, share):
    """SIGUSR1 asks for the last look. A share that has more than real hosts then serves on, for the others."""
    finishing = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, finishing.set)
    (out / "pid").write_text(f"{os.getpid()}\n")
    life_began = os.path.getsize(history.path)
    tracker = Tracker(history.path, life_began)
    usage = Usage(fleet, tracker, history)
    for node in fleet.nodes.values():
        node.start()
    workers = await writers.start_in_share(fleet, life_began) if fleet.with_role("host") else []
    status = 0
    try:
        async with asyncio.TaskGroup() as tasks:
            watchers = [tasks.create_task(tracker.follow()), tasks.create_task(usage.watch())]
            playing = tasks.create_task(part.play(fleet, tracker, history, share))
            load = await _machine_load(finishing)
            playing.cancel()
            await _take_last_look(workers, Inspector(fleet.paths.run, tracker, history))
            usage.record()
            history.record("machine", nodes=list(fleet.nodes), **load)
            if all(node.role == "host" for node in fleet.nodes.values()):
                for watcher in watchers:
                    watcher.cancel()
    except* (ProgramDied, TimeoutError) as errors:
        history.record("trouble", what=str(errors.exceptions[0]) or f"the last look in {out} ran out of time")
        status = 1
    fleet.stop()
    return status


async def _take_last_look(workers, inspector):
    async with asyncio.timeout(_LAST_LOOK_S):
        await asyncio.gather(*(worker.finish() for worker in workers))
        await inspector.audit()


async def _machine_load(finishing):
    """The busiest second, and the least memory to spare, until it is time to finish."""
    peak_cpu, least_memory = 0, linux.available_memory()
    busy, total = linux.cpu_ticks()
    while not await sleep_unless(finishing, 1):
        busy_before, total_before = busy, total
        busy, total = linux.cpu_ticks()
        peak_cpu = max(peak_cpu, (busy - busy_before) / max(1, total - total_before))
        least_memory = min(least_memory, linux.available_memory())
    return {"cores": os.cpu_count(), "peak_cpu_percent": round(100 * peak_cpu), "least_free_mib": least_memory >> 20}
