"""A cluster on loopback whose hosts can be put behind simulated power devices."""

import contextlib
import io
import json
import signal
import socket
import sys
import threading
import time

from support.cluster import Cluster
from workload.machine import power_panel

CONTROL = "--control" in sys.argv
SMALL = ("--memory", "4MiB")


def within(seconds, look):
    """The first true result of `look`, or its last."""
    give_up = time.monotonic() + seconds
    while not (result := look()) and time.monotonic() < give_up:
        time.sleep(0.2)
    return result


def as_text(device):
    words = [device["agent"], *(f"{key}={value}" for key, value in device["options"].items())]
    return " ".join([*words, "trusted" if device.get("trusted") else f"credentials={device['credentials']}"])


class Relay:
    """A TCP path to `target` on loopback, which can be cut."""

    def __init__(self, target):
        host, port = target.rsplit(":", 1)
        self._target = (host, int(port))
        self._sockets = [socket.create_server(("127.0.0.1", 0))]
        self.address = f"127.0.0.1:{self._sockets[0].getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.cut()

    def cut(self):
        for each in self._sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                ends = [self._sockets[0].accept()[0], socket.create_connection(self._target)]
                self._sockets += ends
                for pair in (ends, ends[::-1]):
                    threading.Thread(target=self._copy, args=pair, daemon=True).start()

    @staticmethod
    def _copy(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


class Site(Cluster):
    """`cuts` has each host that a device was told to turn off, with the number of its VMs' processes at that moment."""

    panel = None

    def __exit__(self, kind=None, *rest):
        if self.panel:
            self._over.set()
            self._thread.join()
            self.panel.close()
        with contextlib.redirect_stdout(sys.stdout if kind and "--logs" in sys.argv else io.StringIO()):
            super().__exit__(kind, *rest)

    def add_power_panel(self, wait):
        self.panel = power_panel.Panel(self.dir / "power")
        self.cuts = []
        self.deaf = set()
        self._over = threading.Event()
        self._thread = threading.Thread(target=self._switch)
        self._thread.start()
        flags = [str(word) for pair in self.panel.controller_flags.items() for word in pair]
        for number in range(len(self.controllers)):
            self.restart(f"controller-{number}", *flags)
        self.run("fencing", "set", "--wait", wait)

    def _switch(self):
        while not self._over.wait(0.02):
            for host in self.panel.cuts_asked_for():
                self.cuts.append((host, len(self.vm_processes(host))))
                if host in self.deaf:
                    (self.dir / "power/cuts" / host).unlink()
                else:
                    self.power_off(host)

    def power_off(self, *hosts):
        for host in hosts:
            self._signal_all(host, signal.SIGSTOP)
        for host in hosts:
            self.crash(host)
            if self.panel:
                self.panel.set_off(host)

    def hang(self, host):
        self._signal_all(host, signal.SIGSTOP)

    def outlet(self, host):
        return as_text(self.panel.outlet(host))

    def start_bmc(self, host):
        return as_text(self.panel.start_bmc(host, "127.0.0.1"))

    def add_flags(self, name, *flags):
        """They take effect when the program next starts."""
        state = self._state()
        next(program for program in state["programs"] if program["name"] == name)["command"] += map(str, flags)
        (self.dir / "cluster.json").write_text(json.dumps(state))

    def give(self, host, *devices):
        self.run("fencing", "devices", host, *devices)
        assert within(60, (self.dir / f"storage/beats/{host}.beat").exists), "no first beat"

    def create_stopped_guest(self, name, host):
        boot = ("--kernel", "kernel", "--initrd", "initrd", "--append", "console=ttyS0 quiet")
        self.run("vm", "create", name, "--on", host, "--memory", "128MiB", *boot, "--timeout", "1m")
        self.run("vm", "stop", name, "--force", "--timeout", "1m")

    def say(self, *arguments):
        done = self.run(*arguments, status=None)
        print("$ baton", *arguments, f"  -> exit {done.returncode}\n{done.stdout}{done.stderr}", flush=True)
        return done

    def events(self, *flags):
        return [event["kind"] for event in self.json("events", *flags)]
