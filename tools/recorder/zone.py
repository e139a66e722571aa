"""A run of a zone. Each cell is a whole run of its own (cell.py), in its own namespaces. This process is the zone's
operator, its workers and its readers, which use the command line and baton-zone."""

import argparse
import contextlib
import itertools
import json
import os
import shlex
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from random import Random
from signal import SIGCONT, SIGINT, SIGKILL, SIGSTOP
from time import monotonic as now
from typing import Any

import grpc
from google.protobuf import json_format  # type: ignore[import]
from workload.messages import generated, pb

from . import Item
from .api import dial, plain
from .cell import DRAINED, MAINTENANCE
from .mixes import Mix
from .recent import AGES_MS, HOST
from .record import EVER, OVER
from .run import ROLLOUT_ENDS_WITHIN
from .site import API, NETWORK, TOP, ZONE_IP, Recording, sh

FRONT = "127.0.0.1:7500"
START = (
    "--all --max-hosts 4 --max-failures 2 --deadline 40s --pause-budget 300ms --max-guest-loss 15s --override-budget"
)
# What `--exec` runs. Its arguments are its worker's name and limit.
COMMAND = f"""import json, os, socket, sys
job = dict(rollout=os.environ["BATON_ROLLOUT"], host=os.environ["BATON_HOST"], worker=sys.argv[1], parallel=int(sys.argv[2]))
cell = socket.socket(socket.AF_UNIX)
cell.connect("{TOP}/" + os.environ["BATON_CELL"] + "{MAINTENANCE}")
cell.sendall(json.dumps(job).encode())
sys.exit(int(cell.recv(9)))
"""
zone_pb = generated("v1.zone_service")


class Zone(Recording):
    def __init__(self, options: argparse.Namespace, mix: Mix) -> None:
        super().__init__(options.out, options.seed)
        self.options, self.numbers, self.rollout = options, itertools.count(1), "r-0"
        self.calm_at = EVER  # Faults end then, and the storm once the rollout has ended.
        sh(f"mount -t tmpfs zone /run; mkdir {TOP}; ip link set lo up; ip addr add {ZONE_IP} dev lo")
        sh(f"baton certs --dir {TOP}/pki --role controller front; baton certs --dir {TOP}/pki --role viewer eve")
        Path(f"{TOP}/command.py").write_text(COMMAND)
        self.cells = {f"cell-{i}": self.start_cell(i) for i in range(mix.cells)}
        self.note("begin", seed=self.seed, one_rollout=True, cells=list(self.cells))

    def start_cell(self, number: int) -> subprocess.Popen[bytes]:
        name, network, options = f"cell-{number}", f"10.{7 + number}", self.options
        flags = f"--cell --mix {options.mix} --seed {self.seed * 10 + number} --seconds {options.seconds}"
        flags += f" --faults {options.faults} --operators {options.operators} --without {' '.join(options.without)}"
        script = f"{sys.executable} -m recorder --out {shlex.quote(self.out)}/{name} {flags}; exit $?"
        cell = subprocess.Popen(
            [*"unshare --net --mount --pid --fork --mount-proc --kill-child bash -c".split(), script],
            env={**os.environ, "RECORDER_NETWORK": network},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        os.symlink(f"/proc/{cell.pid}/root", f"{TOP}/{name}")
        for file, who in [("zone.toml", "operator-zone"), ("front.toml", "viewer-eve")]:
            with open(f"{TOP}/{file}", "a") as zone:
                controllers = json.dumps(API.replace(NETWORK, network).split(","))
                zone.write(f'[cells.{name}]\ncontrollers = {controllers}\ncerts = "{TOP}/{name}{TOP}/pki/{who}"\n')
        return cell

    def connect(self, number: int, cell: subprocess.Popen[bytes]) -> None:
        assert cell.stdout and cell.stdout.readline(), "a cell did not start"
        link, inside = f"10.6.{number + 1}", f"nsenter --net=/proc/{cell.pid}/ns/net ip"
        sh(
            f"ip link add cell{number} up type veth peer name zone netns {cell.pid}; ip addr add {link}.1/24 dev cell{number};"
            f"{inside} addr add {link}.2/24 dev zone; {inside} link set zone up; {inside} route add default via {link}.1;"
            f"ip route add 10.{7 + number}.0.0/16 via {link}.2 src {ZONE_IP}"
        )

    def record(self) -> bool:
        """Returns whether the recorder itself worked."""
        for number, cell in enumerate(self.cells.values()):
            self.connect(number, cell)
        inputs = [cell.stdin for cell in self.cells.values() if cell.stdin]
        for each in inputs:
            os.write(each.fileno(), b"begin\n")
        self.calm_at = now() + self.options.seconds
        actors = [self.steer, self.work, self.work, self.drain, self.serve_front, self.ask_front, self.look, self.look]
        with self.acting("zone", actors, self.options.seconds + ROLLOUT_ENDS_WITHIN):
            pass
        self.close()
        for each in inputs:
            each.close()
        return not any([cell.wait() for cell in self.cells.values()]) and not self.broken

    def baton(self, line: str, rng: Random | None = None) -> Item:
        """Runs a command. Given `rng`, it is killed, interrupted or frozen unless it ends first, or faults have."""
        began, struck = now(), None
        strike_at = began + rng.choice([0.03, 0.2, 3, 8, 15, 25]) * rng.uniform(1, 2) if rng else EVER
        words = ["baton", "--zone", f"{TOP}/zone.toml", "--json", *shlex.split(line)]
        with tempfile.TemporaryFile("w+", dir=TOP) as output, tempfile.TemporaryFile("w+", dir=TOP) as errors:
            command = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=output, stderr=errors)
            while command.poll() is None:
                if rng and not self.stormy():
                    struck = struck or now()
                    command.kill()
                elif rng and strike_at < now() < self.calm_at:
                    struck, strike_at = struck or now(), now() + rng.uniform(10, 20)
                    command.send_signal(number := rng.choice([SIGKILL, SIGKILL, SIGINT, SIGSTOP]))
                    time.sleep(rng.choice([0.5, 3, 8]) if number == SIGSTOP else 0)
                    command.send_signal(SIGCONT)
                time.sleep(0.01)
            event: Item = dict(t0=began, t1=now(), line=line, status=command.returncode, struck=struck)
            output.seek(0), errors.seek(0)
            printed = {}
            with contextlib.suppress(ValueError, IndexError):
                printed = json.loads(output.read().splitlines()[-1])
            items = printed.get("items", []) if "missing_cells" in printed else []
            event["missing"] = [each["cell"] for each in printed["missing_cells"]] if items else None
            self.note("zone_command", said=errors.read()[-600:], **event)
        return {**event, "items": items}

    def parts(self) -> dict[str, Item]:
        return {part["cell"]: part for part in self.baton(f"rollout show {self.rollout}")["items"]}

    def steer(self, rng: Random) -> None:
        """Starts one rollout after another, ends their halts, pauses them and changes their limits."""
        parts: dict[str, Item] = {}
        while self.stormy():
            time.sleep(rng.uniform(0.5, 2))
            parts, name = self.parts(), self.rollout
            states = [part["state"] for part in parts.values()]
            if sum(state in OVER for state in states) == len(self.cells):
                self.repair(parts)
                if now() > self.calm_at:
                    self.storm_ends = now() + 3  # Its workers exit by themselves meanwhile.
                    return self.note("rollout_ended", left=[])
                self.rollout = f"r-{next(self.numbers)}"
            elif "HALTED" in states:
                time.sleep(rng.choice([0, 5, 5]))
                self.repair(self.parts())
                self.baton(f"rollout resume {name}")
            elif rng.random() < 0.2 and ("PAUSED" in states or any(p["counts"].get("blocked") for p in parts.values())):
                self.baton(f"rollout resume {name}")
            elif now() > self.calm_at:
                if any(part["zone"]["limit"] < 5 for part in parts.values()):
                    self.baton(f"rollout set {name} --max-hosts 5")
            elif rng.random() < 0.15:
                self.baton(f"rollout set {name} --max-hosts {rng.randint(2, 5)}")
            elif rng.random() < 0.05:
                self.baton(f"rollout pause {name}")
                time.sleep(2)
                self.baton(f"rollout resume {name}")
        self.note("rollout_ended", left={cell: p["counts"] for cell, p in parts.items()} or "no answer")

    def repair(self, parts: dict[str, Item]) -> None:
        for cell, part in parts.items():
            for host in [host for host in part.get("hosts", []) if host["state"] == "FAILED"]:
                self.baton(f"rollout done {self.rollout} {host['name']} --cell {cell}")

    def work(self, rng: Random) -> None:
        while self.stormy():
            name, parallel = self.rollout, rng.choice([1, 2, 9])
            worker = f"--exec 'exec {sys.executable} -IS {TOP}/command.py worker-{next(self.numbers)} {parallel}'"
            worker += f" --parallel {parallel} --lease-time 4s"
            lines = [f"start {name} {START} {worker}"] * 2 + [f"work {name} {worker}"]
            lines += [f"tend {name}"] * (now() < self.calm_at)
            self.baton(f"rollout {rng.choice(lines)}", rng)
            time.sleep(rng.choice([0.3, 0.3, 3]))

    def drain(self, rng: Random) -> None:
        """Beside the rollout, now and then. It repeats its command under one key, and then gives the hosts back."""
        label = " ".join(f"--label {key}={value}" for key, value in DRAINED.items())
        while now() < self.calm_at + 10:
            time.sleep(rng.uniform(2, 12))
            line = f"drain {label} --parallel 2 --deadline 20s --time-limit 20s"
            line += f" --idempotency-key drain-{next(self.numbers)}"
            any(self.baton(line, rng)["status"] in (0, 1) for _ in range(3))
            for cell in self.cells:
                while self.baton(f"host undrain {label} --cell {cell}")["status"] == 5 and self.stormy():
                    time.sleep(1)

    def note_list(self, began: float, hosts: dict[str, list[Item]], age: int, tokens: Item, **facts: Any) -> None:
        """Each cell's part is also a recent read of that cell. `tokens` has its token before and after."""
        self.note("zone_list", t0=began, hosts={cell: [h["name"] for h in own] for cell, own in hosts.items()}, **facts)
        for cell, own in hosts.items():
            before, after = tokens.get(cell, (None, None))
            read: Item = dict(
                method="ListHosts", status="OK", reply={"hosts": own}, controller=facts["by"], token=after
            )
            self.note("recent", t0=began, cell=cell, metadata={"baton-max-age-ms": age, "baton-after": before}, **read)

    def look(self, rng: Random) -> None:
        file = Path(f"{TOP}/token-{next(self.numbers)}")

        def token(cell: str) -> str | None:
            with contextlib.suppress(OSError, IndexError):
                return Path(f"{file}.{cell}").read_text().split("baton-token ")[1].strip()
            return None

        while self.stormy():
            time.sleep(rng.uniform(0.1, 0.5))
            if rng.random() < 0.2:
                self.baton(f"host label {HOST} --set everywhere=yes")
                continue
            age, before = rng.choice(AGES_MS), {cell: token(cell) for cell in self.cells}
            done = self.baton(f"host list --token-file {file}" + f" --max-age {age}ms" * bool(age))
            hosts: dict[str, list[Item]] = {}
            for item in done["items"]:
                hosts.setdefault(item.pop("cell"), []).append(plain(json_format.ParseDict(item, pb.Host(), True)))
            tokens = {cell: (before[cell], token(cell)) for cell in self.cells}
            missing = done["missing"] or []
            self.note_list(done["t0"], hosts, age, tokens, by="baton", status=done["status"], missing=missing)

    def serve_front(self, rng: Random) -> None:
        flags = f"--zone {TOP}/front.toml --certs {TOP}/pki/controller-front --listen {FRONT}"
        with open(f"{self.out}/front.log", "w") as log:
            while self.stormy():
                front, ends = subprocess.Popen(["baton-zone", *flags.split()], stderr=log), now() + rng.uniform(20, 60)
                while now() < ends and self.stormy():
                    time.sleep(0.5)
                assert front.poll() is None, "baton-zone ended by itself"
                front.kill()
                front.wait()

    def ask_front(self, rng: Random) -> None:
        """Goes through the pages of hosts. A token outlasts the program that gave it."""
        channel = dial(FRONT, "viewer-eve")
        while self.stormy():
            time.sleep(rng.uniform(0.1, 0.4))
            began, age, require_all = now(), rng.choice(AGES_MS), rng.random() < 0.2
            request = zone_pb.ZoneListRequest(max_age_ms=age, require_all=require_all)
            request.hosts.page.size = rng.choice([2, 4, 99])
            hosts: dict[str, list[Item]] = {}
            try:
                call = channel.unary_unary("/baton.v1.Zone/List")
                while not hosts or request.page_token:
                    page = zone_pb.ZoneListResponse.FromString(call(request.SerializeToString(), timeout=15))
                    for part in page.parts:
                        hosts.setdefault(part.cell, []).extend(map(plain, part.hosts.hosts))
                    request.page_token = page.next_page_token
                facts = dict(status="OK", missing=list(page.missing_cells), require_all=require_all)
                self.note_list(began, hosts, age, {}, by="baton-zone", **facts)
            except grpc.RpcError:
                channel = dial(FRONT, "viewer-eve")
