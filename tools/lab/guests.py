"""The small Linux guest (tools/guest) in the lab, and its clients. A guest's number is the last byte of its address."""

import contextlib
import json
import socket
import threading
import time
from collections.abc import Iterator
from typing import Any, NamedTuple

from .cluster import AS_AGENT, IMAGES, baton
from .commands import until
from .machines import HOSTS, emulator_of, on
from .scenario import Spoiled, say, tally

REQUEST_PORT = 7
CLOCK_PORT = 8
TIME_TO_BOOT_S = 300
# Under emulation a pause takes about a second, and TLS carries some 10 MiB/s.
SLOW = ("--pause-budget", "10s", "--deadline", "5m")
# What the guest does in the plain scenarios, and under plain QEMU.
ORDINARY_LOAD = "fill=8 hot=2 dirty=128"


def address(number: int) -> str:
    return f"198.51.100.{number}"


def kernel_words(number: int) -> str:
    # Each character on the serial port is an exit from KVM, which is slow under emulation.
    return f"console=ttyS0 quiet rdinit=/clock-init address={address(number)}/24"


def ask(number: int, request: str, seconds: float = 20) -> str | None:
    """None if it does not answer."""
    try:
        with socket.create_connection((address(number), REQUEST_PORT), seconds) as link:
            link.sendall(request.encode() + b"\n")
            return link.makefile().readline().strip() or None
    except OSError:
        return None


def boot_id(number: int, seconds: float = TIME_TO_BOOT_S) -> str:
    """Waits until the guest answers."""
    return until(f"guest {number} answers", lambda: ask(number, "stat", 5), seconds).split()[1]


class Clock(NamedTuple):
    uptime_s: float
    # Its wall clock less this machine's.
    ahead_s: int
    source: str


def clock(number: int) -> Clock:
    with socket.create_connection((address(number), CLOCK_PORT), 30) as link:
        uptime, wall, source = link.makefile().readline().split()
    return Clock(float(uptime), int(wall) - round(time.time()), source)


def show(noun: str, name: str) -> Any:
    return json.loads(baton(noun, "show", name, "--json").stdout)


def restart_agent(host: str, command: str = "systemctl restart baton-host") -> None:
    """Returns once the next one has attached."""
    run = show("host", host)["run"]
    on(host, command)
    until(f"{host} has a new agent", lambda: bool(show("host", host)["run"] != run), 120)


def events_about(name: str) -> list[str]:
    return [line for line in baton("events").stdout.splitlines() if name in line]


def has_reset_by_itself(name: str, number: int, boot: str) -> bool:
    """The emulator does that to guests whose dirty log is on. A restart by Baton is no such reset."""
    if any("vm_restarted" in line for line in events_about(name)):
        return False
    give_up = time.monotonic() + 60
    while not (stat := ask(number, "stat", 5)) and time.monotonic() < give_up:
        time.sleep(1)
    return stat is not None and stat.split()[1] != boot


def print_what_is_known_of(name: str) -> None:
    say(baton("vm", "show", name, check=False).stdout, baton("migration", "show", name, check=False).stdout)
    for host in filter(emulator_of, HOSTS):
        say(f"{host}:", on(host, f"tail -n 20 /run/baton-host/{name}/console.log", check=False).stdout)


@contextlib.contextmanager
def a_guest(number: int, host: str, *flags: str, words: str = "", disk: str = "qcow2") -> Iterator[str]:
    """Gives its name once it answers. `words` go on its kernel's command line. Raises Spoiled if it has reset."""
    name = f"g{number}-{int(time.time()) % 10000}"
    on(host, f"{AS_AGENT} qemu-img create -q -f {disk} {IMAGES}/{name}.{disk} 64M")
    machine = f"--kernel kernel --initrd initrd --disk {name}.{disk} --nic br0 --memory 128MiB".split()
    boot = None
    try:
        baton("vm", "create", name, "--on", host, *machine, "--append", f"{kernel_words(number)} {words}", *flags)
        boot = boot_id(number)
        say(name, "answers on", host)
        yield name
    except Exception:
        print_what_is_known_of(name)
        raise
    finally:
        has_reset = boot is not None and has_reset_by_itself(name, number, boot)
        if has_reset:
            say(f"{name} has been up for {clock(number).uptime_s} s at {time.strftime('%T', time.gmtime())} UTC")
            say(baton("migration", "show", name, check=False).stdout)
        tally("Baton", baton("migration", "list", "--vm", name).stdout.count(name), has_reset)
        baton("vm", "delete", name, check=False)
        if has_reset:
            raise Spoiled(f"{name} has reset by itself")


class Writer(threading.Thread):
    """Writes to the guest's disk over one connection, and reads each value back before it replaces it."""

    SLOTS = 64

    def __init__(self, number: int) -> None:
        super().__init__(daemon=True)
        self.link = socket.create_connection((address(number), REQUEST_PORT), 300)
        self.answers = self.link.makefile()
        # By slot. One that is being written is absent.
        self.confirmed: dict[int, int] = {}
        self.errors: list[str] = []
        self.count = 0
        self.longest_wait_s = 0.0
        self.ending = threading.Event()
        self.start()

    def call(self, request: str) -> str:
        began = time.monotonic()
        self.link.sendall(request.encode() + b"\n")
        answer = self.answers.readline().strip()
        self.longest_wait_s = max(self.longest_wait_s, time.monotonic() - began)
        if not answer:
            raise ConnectionError("the guest closed the connection")
        return answer

    def write_next(self) -> None:
        slot, value = self.count % self.SLOTS, time.time_ns()
        if slot in self.confirmed and (answer := self.call(f"read {slot}")) != f"ok {self.confirmed[slot]}":
            self.errors.append(f"slot {slot}: {answer}, not {self.confirmed[slot]}")
        self.confirmed.pop(slot, None)
        if (answer := self.call(f"write {slot} {value}")) == "ok":
            self.confirmed[slot] = value
        else:
            self.errors.append(answer)
        self.count += 1

    def run(self) -> None:
        try:
            while not self.ending.wait(0.1):
                self.write_next()
        except OSError as error:
            self.errors.append(str(error))

    def await_writes(self, more: int) -> None:
        goal = self.count + more
        until("the guest has taken more writes", lambda: self.count >= goal or not self.is_alive(), 300)

    def lost(self, number: int) -> list[int]:
        """The slots that do not hold what was confirmed."""
        return [slot for slot, value in dict(self.confirmed).items() if ask(number, f"read {slot}") != f"ok {value}"]


@contextlib.contextmanager
def unharmed(number: int) -> Iterator[Writer]:
    """A client writes throughout. The guest must keep its boot, that connection, its memory and its writes."""
    boot, writer = boot_id(number), Writer(number)
    writer.await_writes(5)
    yield writer
    writer.await_writes(5)
    writer.ending.set()
    writer.join()
    say(f"{writer.count} writes; the longest wait was {writer.longest_wait_s:.1f} s")
    assert boot_id(number) == boot, "the guest has booted again"
    assert not writer.errors, writer.errors[:3]
    assert not writer.lost(number), "the guest has lost writes"
    assert ask(number, "audit", 120) == "ok 0 0 0", "the guest's memory is damaged"
