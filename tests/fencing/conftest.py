"""A cluster whose hosts can be put behind simulated power devices on loopback."""

import contextlib
import os
import signal
import threading
from pathlib import Path

import pytest
from support.cluster import SMALL, eventually
from support.store import edit_command
from workload.machine import power_panel


def as_text(device):
    words = [device["agent"], *(f"{key}={value}" for key, value in device["options"].items())]
    return " ".join(words + ["trusted" if device.get("trusted") else f"credentials={device['credentials']}"])


class Site:
    def __init__(self, cluster):
        self.cluster = cluster
        self.panel = power_panel.Panel(cluster.dir / "power")
        # The hosts whose power was cut, in order. A deaf one stays on.
        self.cuts = []
        self.deaf = set()
        self._over = threading.Event()
        self._thread = threading.Thread(target=self._serve)
        cluster.restart("controller-0", *(str(word) for pair in self.panel.controller_flags.items() for word in pair))
        cluster.run("fencing", "set", "--wait", "1s")
        self._thread.start()

    def close(self):
        self._over.set()
        self._thread.join()
        self.panel.close()

    def bmc(self, host):
        """Moves the host, which must have no VM yet, to a machine that has a BMC. Returns that as a DEVICE."""
        self.cluster.crash(host)
        self.cluster.fence(host)
        self.cluster.start(host, "--machine-root", str(self.panel.machine_root(host)))
        self.cluster.await_state("host", host, "UP")
        return as_text(self.panel.start_bmc(host, "127.0.0.1"))

    def outlet(self, host):
        return as_text(self.panel.outlet(host))

    def give(self, host, *devices, status=0):
        said = self.cluster.run("fencing", "devices", host, *devices, status=status).stdout
        eventually((self.cluster.dir / f"storage/beats/{host}.beat").exists, "its first beat")
        return said

    def create_vm(self, host):
        self.cluster.run("vm", "create", "web", "--on", host, *SMALL)
        self.cluster.run("vm", "write", "web", 1, 11)

    def freeze(self, host):
        for pid in self.cluster.processes(host):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGSTOP)

    def restart_from(self, name, programs):
        """Returns the folder of programs that it ran from before. It does not wait for the program."""
        before = Path(self.cluster.program(name)["command"][0])
        edit_command(self.cluster, name, lambda old: [programs / before.name, *old[1:]])
        self.cluster.kill(name, signal.SIGTERM)
        self.cluster.start_only(name)
        return before.parent

    def await_check(self, host):
        eventually(lambda: self.cluster.json("host", "show", host)["power"]["methods"][0]["checked"], "the check")

    def await_hold(self, host, hold):
        eventually(lambda: self.cluster.json("host", "show", host)["power"]["hold"] == hold, f"the hold {hold}")

    def _serve(self):
        while not self._over.wait(0.02):
            for host in self.panel.cuts_asked_for():
                self.cuts.append(host)
                if host in self.deaf:
                    (self.cluster.dir / "power/cuts" / host).unlink()
                else:
                    self.cluster.crash(host)
                    self.panel.set_off(host)


@pytest.fixture
def site(cluster):
    if missing := power_panel.missing_tools():
        pytest.skip(f"this machine lacks {', '.join(missing)}")
    with contextlib.closing(Site(cluster)) as site:
        yield site
