"""QEMU on a host of the lab with no Baton, to tell the emulator's faults from Baton's."""

import json
import socket
from typing import Any, Self

from . import LabError
from .commands import until
from .machines import address, on

MONITOR_PORT = 4440
MIGRATION_PORT = 4441


class PlainQemu:
    """A host has one at a time. It is ended with the `with` block."""

    def __init__(self, host: str, flags: str, incoming: bool = False) -> None:
        self.host = host
        common = "-nodefaults -display none -daemonize -pidfile /run/plain.pid -accel kvm -cpu qemu64,enforce"
        common += f" -machine pc-q35-10.0 -qmp tcp:{address(host)}:{MONITOR_PORT},server=on,wait=off"
        on(host, f"qemu-system-x86_64 {common} {flags} {'-incoming defer' if incoming else ''}")
        self.monitor = socket.create_connection((address(host), MONITOR_PORT), 120).makefile("rw")
        self.version = "{major}.{minor}".format(**json.loads(self.monitor.readline())["QMP"]["version"]["qemu"])
        self.call("qmp_capabilities")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.end()

    def end(self) -> None:
        script = "pid=$(cat /run/plain.pid); rm /run/plain.pid; kill -9 $pid; while kill -0 $pid; do sleep 0.2; done"
        on(self.host, script, check=False)

    def call(self, command: str, **arguments: object) -> Any:
        arguments = {name.replace("_", "-"): value for name, value in arguments.items()}
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.monitor, flush=True)
        while "event" in (reply := json.loads(self.monitor.readline())):
            pass
        if "error" in reply:
            raise LabError(f"QEMU on {self.host} refused {command}: {reply['error']['desc']}")
        return reply["return"]

    def begin_migration(self, destination: Self) -> None:
        uri = f"tcp:{address(destination.host)}:{MIGRATION_PORT}"
        destination.call("migrate-incoming", uri=uri)
        self.call("migrate", uri=uri)

    def finish_migration(self, destination: Self) -> None:
        self.call("migrate-set-parameters", downtime_limit=3000)
        until("the migration has ended", lambda: self.call("query-migrate")["status"] in ("completed", "failed"), 300)
        assert (info := self.call("query-migrate"))["status"] == "completed", info
        until("the guest runs", lambda: bool(destination.call("query-status")["running"]), 120)
