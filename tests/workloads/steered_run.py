"""Runs capped.toml while an operator sets caps or capacities, and records what crosses the hosts' interfaces.

    steered_run.py OUT STEERING [KEY=VALUE...]

It is a program of its own because the runner forks, which a process that has used gRPC must not.
"""

import asyncio
import collections
import contextlib
import functools
import json
import os
import re
import socket
import subprocess
import sys
import time
from pathlib import Path

from workload import CannotRun
from workload.clients.api import Api
from workload.history import History
from workload.launch import launch
from workload.load import load
from workload.messages import pb
from workload.plan import Plan, bytes_per_s

SETTLING_S = 2
MEASURING_S = 6
CONTROLLER_DOWN_S = 5
ETHERNET_HEADER_BYTES = 14
ALL_PROTOCOLS = 3


class Steering:
    def __init__(self, fleet):
        self._fleet = fleet
        self._api = Api(fleet.controller_endpoints, fleet.operator_credentials)
        self._history = History(fleet.paths.history)
        self._sources = [host.name for host in fleet.plan.hosts_of("old")]
        self._racks = sorted({host.rack for host in fleet.plan.hosts.values()})

    async def cap(self, scope, mbit):
        """Sets a cap, halves it, kills each controller in turn, and lifts it."""
        metered = self._sources[:1] if scope == "host" else self._sources
        await self._hosts_have_joined()
        await self._set_cap(scope, mbit)
        await self._drain()
        await self._measure("set", metered, mbit)
        await self._set_cap(scope, mbit / 2)
        await self._measure("changed", metered, mbit / 2)
        for controller in self._fleet.with_role("controller"):
            with self._metering("controller killed", metered, mbit / 2):
                controller.kill(controller.freeze())
                await asyncio.sleep(CONTROLLER_DOWN_S)
                controller.start()
                await asyncio.sleep(SETTLING_S)
        await self._set_cap(scope, 0)
        await self._measure("lifted", metered, mbit / 2, for_s=1)

    async def declare(self, factor):
        """That many times the true capacity of every link and uplink."""
        await self._hosts_have_joined()
        plan = self._fleet.plan
        links = {"capacity_bytes_per_s": round(factor * bytes_per_s(plan.workload.hosts[0].link_mbit))}
        await self._api.call(
            "SetHostBandwidth", pb.SetHostBandwidthRequest(selector={"racks": self._racks}, bandwidth=links)
        )
        uplinks = {"capacity_bytes_per_s": round(factor * bytes_per_s(plan.workload.network.rack_uplink_mbit))}
        await self._api.call("SetRackBandwidth", pb.SetRackBandwidthRequest(racks=self._racks, bandwidth=uplinks))
        self._history.record("misdeclared")

    async def capture(self):
        """Counts the TCP payload that the first source and its destinations send each other, by direction and DSCP."""
        network = self._fleet.network
        peers = {socket.inet_aton(network.address(host.name)) for host in self._fleet.plan.hosts_of("new")}
        with network.entered(self._sources[0]):
            tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ALL_PROTOCOLS))
        tap.setblocking(False)
        payload = collections.defaultdict(collections.Counter)
        try:
            while packet := await asyncio.get_running_loop().sock_recv(tap, 64):
                direction = "out" if packet[16:20] in peers else "in" if packet[12:16] in peers else None
                if direction and (size := int.from_bytes(packet[2:4]) - 20 - 4 * (packet[32] >> 4)):
                    payload[direction][packet[1] >> 2] += size
                await asyncio.sleep(0)
        finally:
            self._history.record("marks", **payload)

    async def note_congestion_control(self):
        """That of each program's connections on every host, for as long as the run lasts."""
        while True:
            for host in self._fleet.plan.hosts:
                with self._fleet.network.entered(host):
                    shown = subprocess.check_output(["ss", "--tcp", "--info", "--processes", "--oneline"], text=True)
                for program, algorithm in set(re.findall(r'users:\(\("([\w-]+).* (cubic|bbr) ', shown)):
                    self._history.record("connection", program=program, algorithm=algorithm)
            await asyncio.sleep(0.5)

    async def _hosts_have_joined(self):
        while len(await self._api.list("ListHosts", pb.ListHostsRequest())) < len(self._fleet.plan.hosts):
            await asyncio.sleep(0.05)

    async def _drain(self):
        while not (drains := await self._api.list("ListDrains", pb.ListDrainsRequest())):
            await asyncio.sleep(0.05)
        return drains[0].name

    async def _set_cap(self, scope, mbit):
        cap = {"cap_bytes_per_s": round(bytes_per_s(mbit))}
        if scope == "host":
            await self._api.call(
                "SetHostBandwidth", pb.SetHostBandwidthRequest(selector={"hosts": self._sources}, bandwidth=cap)
            )
        elif scope == "rack":
            await self._api.call("SetRackBandwidth", pb.SetRackBandwidthRequest(racks=self._racks, bandwidth=cap))
        else:
            await self._api.call("UpdateDrain", pb.UpdateDrainRequest(name=await self._drain(), **cap))

    async def _measure(self, stage, hosts, cap_mbit, for_s=MEASURING_S):
        await asyncio.sleep(SETTLING_S)
        with self._metering(stage, hosts, cap_mbit):
            await asyncio.sleep(for_s)

    @contextlib.contextmanager
    def _metering(self, stage, hosts, cap_mbit):
        before = {host: self._sent(host) for host in hosts}
        yield
        rate = 0
        for host, (began, earlier) in before.items():
            now, sent = self._sent(host)
            rate += (sent - earlier) / (now - began)
        self._history.record("metered", stage=stage, of_cap=rate / bytes_per_s(cap_mbit))

    def _sent(self, host):
        """The time, and all the IP packets' bytes so far. Only the queue counts each segment's headers."""
        with self._fleet.network.entered(host):
            shown = subprocess.check_output(["tc", "-s", "-j", "qdisc", "show", "dev", "eth0", "root"])
        queue = json.loads(shown)[0]
        return time.monotonic(), queue["bytes"] - ETHERNET_HEADER_BYTES * queue["packets"]


STEERINGS = {
    "host-cap": functools.partial(Steering.cap, scope="host", mbit=60),
    "rack-cap": functools.partial(Steering.cap, scope="rack", mbit=120),
    "drain-cap": functools.partial(Steering.cap, scope="drain", mbit=120),
    "declared-too-high": functools.partial(Steering.declare, factor=100),
    "declared-too-low": functools.partial(Steering.declare, factor=0.01),
    "capture": Steering.capture,
    "congestion-control": Steering.note_congestion_control,
}


def main(out, steering, *settings):
    os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"
    plan = Plan(load(Path(__file__).with_name("capped.toml"), None, settings))
    (Path(out) / "logs").mkdir(parents=True)
    programs = Path(os.environ["BATON_BIN"])
    return launch(plan, programs, Path(out), alongside=lambda fleet: STEERINGS[steering](Steering(fleet)))


if __name__ == "__main__":
    try:
        sys.exit(main(*sys.argv[1:]))
    except CannotRun as error:
        print(error, file=sys.stderr)
        sys.exit(2)
