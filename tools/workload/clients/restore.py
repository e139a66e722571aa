"""The action `restore`: the store is lost while some hosts are away, and the operator follows the runbook."""

import asyncio
import contextlib
import time

from ..history import Tail
from ..machine import linux
from ..messages import pb
from ..specs import vm_spec
from .api import Refused

_POLL_S = 0.25
# No dash, so that no group's VM can have this name.
_NEW_VM = "new"
_DOWN = [state for state in pb.Vm.State.values() if state not in (pb.Vm.RUNNING, pb.Vm.MIGRATING)]


class Restore:
    def __init__(self, fleet, api, history):
        self._fleet = fleet
        self._api = api
        self._history = history
        self._backup = fleet.paths.disks / "backup"
        self._runs = Tail(history.path, ("hollow_run",))
        self._host_of = {}
        self._away = set()
        # The VMs of the hosts that are away. The service cannot know whether they run.
        self.stranded = set()

    async def back_up(self):
        await self._run_command("backup")

    async def lose_store_and_restore(self, group):
        self._history.record("losing_store")
        members = self._fleet.with_role("store")
        for member, processes in [(member, member.freeze()) for member in members]:
            member.kill(processes)
        self._away = {host.name for host in self._fleet.plan.hosts_of(group)}
        # To the service they are off. Their VMs run on, so that the checker sees it if one is started elsewhere.
        for name in self._away:
            self._fleet.host(name).kill_program()
        self.stranded = {vm for vm, host in self._where_vms_run().items() if host in self._away}
        for member in members:
            await member.all_gone()
            await asyncio.to_thread(member.disk.replace_contents)
        members[0].run_once("--create", "--store-only")
        for member in members:
            member.start()
        await self._run_command("restore")

    async def follow_recovery(self):
        """Creates a VM wherever the service likes, and waits until it and every VM on a live host are listed as running."""
        plan = self._fleet.plan
        spec = vm_spec(next(iter(plan.vms.values())), plan.workload.seed)
        await self._api.call("CreateVm", pb.CreateVmRequest(name=_NEW_VM, spec=spec, name_is_new=True))
        while (await self._api.call("GetVm", pb.GetRequest(name=_NEW_VM))).state in _DOWN:
            await asyncio.sleep(_POLL_S)
        self._history.record("new_vm_running")
        while await self._api.first_vm(_DOWN, except_for=self.stranded):
            await self._adopt_vms_that_left_the_absent_hosts()
            await asyncio.sleep(_POLL_S)
        self._history.record("all_vms_running")

    async def _adopt_vms_that_left_the_absent_hosts(self):
        """A record follows a copy on another host by itself only once the host that it names has reported."""
        for copy in await self._api.list("ListVms", pb.ListVmsRequest(states=[pb.Vm.UNRECORDED])):
            with contextlib.suppress(Refused):
                recorded = await self._api.call("GetVm", pb.GetRequest(name=copy.name))
                if recorded.host in self._away and self._where_vms_run().get(copy.name) == copy.host:
                    request = pb.UnrecordedVmRequest(name=copy.name, host=copy.host, etag=copy.etag)
                    await self._api.call("AdoptVm", request)

    def hosts_of_live_vms(self):
        return {vm: host for vm, host in self._where_vms_run().items() if vm not in self.stranded}

    def _where_vms_run(self):
        self._host_of.update((run["vm"], run["host"]) for run in self._runs.read())
        return self._host_of

    async def _run_command(self, verb):
        fleet, began = self._fleet, time.monotonic()
        certificates = fleet.credentials("store-client", "workload")
        flags = ["--store-certs", certificates] if certificates else ["--insecure"]
        flags += ["--store", ",".join(map(fleet.endpoint, fleet.plan.store_members))]
        await asyncio.to_thread(linux.run_tool, fleet.paths.programs / "baton", "cluster", verb, self._backup, *flags)
        self._history.record(verb, t_call=began)
