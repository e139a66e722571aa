"""Which machine runs which node. Every machine works this out alike, from the plan and the list of machines."""

import contextlib
import itertools
import socket

from .. import CannotRun


class Layout:
    """Share 0 only drives the API. Store member i and controller i are on share i + 1; hosts are dealt over the rest.

    With too few machines for that, they share.
    """

    def __init__(self, plan, machines):
        if len(machines) < 2:
            raise CannotRun("--machines needs at least two addresses: the first only drives the API")
        self._machines = machines
        serving = range(1, len(machines))
        for_hosts = serving[max(len(plan.controllers), len(plan.store_members)) :] or serving
        with_hosts = [*(host.name for host in plan.real_hosts), *plan.hollow_processes]
        self._shares = {
            **dict(zip(plan.store_members, itertools.cycle(serving))),
            **dict(zip(plan.controllers, itertools.cycle(serving))),
            **dict(zip(with_hosts, itertools.cycle(for_hosts))),
        }

    def nodes_of(self, share):
        return [node for node in self._shares if self._shares[node] == share]

    def address(self, node):
        machine = self._machines[self._shares[node]]
        try:
            return socket.gethostbyname(machine)
        except OSError as error:
            raise CannotRun(f"--machines: cannot find the address of {machine}: {error}") from error

    def entered(self, node):
        return contextlib.nullcontext()
