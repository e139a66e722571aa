"""What the scripts about restores, fences and late commands share, on top of site_events.py."""

import contextlib
import json
import os
import queue
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time

from rig.cluster import wait
from rig.ports import free_address
from rig.site_events import Site

LOCKER = """
import fcntl, os, struct, sys
file = os.open("/proc/self/ns/user", os.O_RDONLY)
fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqi", fcntl.F_RDLCK, 0, int(sys.argv[1]), 1, 0))
print("locked", flush=True)
sys.stdin.read()
"""


class Wire:
    """A TCP path on loopback, which can be slow, or be cut. A cut drops its connections and refuses new ones."""

    def __init__(self, to, delay=0.0):
        self.to, self.delay, self.is_cut, self.sockets = to, delay, False, []
        self.server = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        for _ in range(100_000):
            near = self.server.accept()[0]
            try:
                if self.is_cut:
                    raise OSError
                host, port = self.to.rsplit(":", 1)
                far = socket.create_connection((host, int(port)))
            except OSError:
                near.close()
                continue
            for each in (near, far):
                each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.sockets += [near, far]
            self.connect(near, far)

    def connect(self, near, far):
        for ends in ((near, far), (far, near)):
            on_the_way = queue.Queue()
            threading.Thread(target=self.take, args=(ends[0], on_the_way), daemon=True).start()
            threading.Thread(target=self.give, args=(on_the_way, ends[1]), daemon=True).start()

    def take(self, source, on_the_way):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                on_the_way.put((time.monotonic() + self.delay, data))
        on_the_way.put((0, b""))

    def give(self, on_the_way, sink):
        with contextlib.suppress(OSError):
            while (item := on_the_way.get())[1]:
                time.sleep(max(0, item[0] - time.monotonic()))
                sink.sendall(item[1])
            sink.shutdown(socket.SHUT_RDWR)

    def cut(self):
        self.is_cut = True
        for each in self.sockets:
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def heal(self):
        self.is_cut = False


class Fleet(Site):
    def restore(self, backup, *flags):
        """Loses the store, restores it as the runbook says, and waits until a controller uses it."""
        before = self.ask(*flags, "cluster", "show").get("restore")
        self.lose_store_and_restore(f"{self.top}/{backup}")
        self.await_new_records(before, *flags)

    def await_new_records(self, before, *flags):
        assert wait(
            lambda: self.ask(*flags, "cluster", "show").get("restore") not in (None, "0", before), 40
        ), "no restore"

    def backup(self, name):
        self.run("cluster", "backup", f"{self.top}/{name}")

    def via(self, address):
        """The flags with which the command line calls only that address."""
        return ("--controllers", address, "--certs", self.dir + "/certs/operator-local")

    def wire_to_store(self, controller):
        """Restarts that controller, so that it reaches the store over a wire of its own."""
        store = self.flag(controller, "--store")
        wire = Wire(store)
        self.set_flag(controller, "--store", wire.address)
        self.restart(controller)
        self.set_flag(controller, "--store", store)  # The command line reads it from there.
        return wire

    def in_background(self, *args):
        process = subprocess.Popen(
            ["baton", *map(str, args)],
            env={**os.environ, "BATON_DIR": self.dir},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        self.undo.append(process.kill)
        return process

    def vm_state(self, vm):
        return self.ask("vm", "show", vm).get("state")

    def await_vm(self, vm, state):
        assert wait(lambda: self.vm_state(vm) == state, 30), f"{vm} is not {state}"

    def hosts(self, *flags):
        return {host["spec"]["name"]: host["state"] for host in self.ask(*flags, "host", "list")}

    def accepts_before_up(self, host, command, *flags):
        """Repeats the command until it is accepted, or has been refused with that host up."""
        if command[:2] == ("vm", "create"):
            command = (*command, "--no-wait")  # A VM whose claim is refused never runs.
        end = time.monotonic() + 60
        while time.monotonic() < end:
            was_up = self.hosts(*flags).get(host) == "UP"
            status = self.run(*flags, *command, "--timeout", "15s", check=False).returncode
            if status == 0 or (was_up and status == 4):
                return status == 0
        raise TimeoutError(f"{host} did not come up")

    def wipe(self, host, *folders):
        for folder in folders:
            shutil.rmtree(f"{self.dir}/{host}/{folder}")

    def unclaim(self, vm):
        """Forges a claim by a host that writes none, for a VM whose agent is down. A second copy can then start."""
        folder = f"{self.dir}/storage/vms/{vm}"
        newest = max(int(name) for name in os.listdir(folder) if name.isdigit())
        with open(f"{folder}/{newest + 1}", "x") as claim:
            claim.write('holders { host: "none" }')

    def runs_twice(self, vm, seconds):
        twice = wait(lambda: len(hosts := self.runners(vm)) > 1 and hosts, seconds)
        print(f"{vm} runs on", twice or self.runners(vm))
        return bool(twice)

    @contextlib.contextmanager
    def frozen(self, pid):
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)

    def allow_holding(self, *hosts):
        """Restarts those agents so that handover_held() can hold them."""
        self.points = self.top + "/points"
        os.mkdir(self.points)
        self.runner = socket.socket(socket.AF_UNIX)
        self.runner.bind(self.points + "/runner.sock")
        self.runner.listen()
        self.runner.settimeout(30)
        for host in hosts:
            self.set_flag(host, "--test-points", self.points)
            self.restart_agent(host)

    @contextlib.contextmanager
    def handover_held(self, vm, to):
        """Migrates the VM. Within this, its source has given it up, and the destination's agent has yet to run it."""
        open(self.points + "/destination-handover", "w").close()
        command = self.in_background("migrate", vm, "--to", to)
        with self.runner.accept()[0] as held:
            command.kill()
            yield
            with contextlib.suppress(OSError):
                held.sendall(b"go\n")

    def lock_as_a_stranger(self, host):
        """Has the user nobody lock one byte of that host's range, as any account may."""
        byte = (int(open(f"{self.dir}/{host}/run/.lock-id").read()) << 30) + 1
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        locker = subprocess.Popen([sys.executable, "-c", LOCKER, str(byte)], user=65534, cwd="/", env={}, **pipes)
        self.undo.append(locker.kill)
        assert locker.stdout.readline()

    def describe_machine(self, name, uuid, boot):
        """Has that agent run on a machine with this firmware UUID and boot id, from its next start."""
        root = f"{self.top}/machine-of-{name}"
        for path, text in (("sys/class/dmi/id/product_uuid", uuid), ("proc/sys/kernel/random/boot_id", boot)):
            os.makedirs(os.path.dirname(f"{root}/{path}"), exist_ok=True)
            open(f"{root}/{path}", "w").write(text + "\n")
        self.set_flag(name, "--machine-root", root)

    def add_machine(self, name, as_host):
        """Another machine, with its own disks and ports, that has the name and certificate of `as_host`. It is not started."""
        state = self.state()
        command = [
            word.replace(f"{self.dir}/{as_host}/", f"{self.dir}/{name}/") for word in self.program(as_host)["command"]
        ]
        for flag in ("--listen", "--metrics"):
            command[command.index(flag) + 1] = free_address()
        state["programs"].append({"name": name, "command": command, "pid": 0})
        json.dump(state, open(self.dir + "/cluster.json", "w"))
        os.mkdir(f"{self.dir}/{name}")


CONTROL = "--control" in sys.argv
