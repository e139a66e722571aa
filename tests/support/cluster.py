"""A real cluster, started by `baton up`, and the ways that a test acts on it."""

import contextlib
import json
import os
import select
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from workload import REPOSITORY

PROGRAMS = Path(os.environ.get("BATON_BIN", REPOSITORY / "build/bin"))
# Only a test that is about to fail waits this long.
PATIENCE_S = 120

# Flags for `baton vm create`. The second VM's device loads for so long that its migration stays in precopy.
SMALL = ("--memory", "4MiB")
SLOW = (*SMALL, "--devices", "1", "--load", "10m")


def environment(**settings):
    """This process's, without whatever cluster its user has chosen."""
    return {name: value for name, value in os.environ.items() if not name.startswith("BATON_")} | settings


def baton(*arguments, status=0, env=None, **options):
    """Runs the command line, and checks its exit status unless that is None."""
    command = [PROGRAMS / "baton", *map(str, arguments)]
    done = subprocess.run(
        command, capture_output=True, text=True, timeout=2 * PATIENCE_S, env=environment(**env or {}), **options
    )
    assert status in (None, done.returncode), f"{arguments} exited with {done.returncode}:\n{done.stdout}{done.stderr}"
    return done


def eventually(look, what, within_s=PATIENCE_S):
    """Returns the first true result of `look`."""
    give_up = time.monotonic() + within_s
    while not (result := look()):
        assert time.monotonic() < give_up, f"gave up waiting for {what}"
        time.sleep(0.05)
    return result


class Cluster:
    def __init__(self, *flags):
        self.dir = Path(tempfile.mkdtemp(prefix="baton-test-")).resolve()
        self.flags = flags
        self._children = []
        self.operator = self.dir / "certs/operator-local"
        self.viewer = self.dir / "certs/viewer-local"

    def __enter__(self):
        with contextlib.ExitStack() as undo:
            undo.push(self)
            self.controllers = self.json("up", *self.flags)["controllers"]
            undo.pop_all()
        return self

    def __exit__(self, *_):
        # pytest shows what is printed here if the test has failed.
        for log in sorted(self.dir.glob("*/log")):
            print(f"--- {log}", *log.read_text(errors="replace").splitlines()[-30:], sep="\n")
        if (self.dir / "cluster.json").exists():
            self.run("down")
        for child in self._children:
            child.wait()
        shutil.rmtree(self.dir, ignore_errors=True)

    def run(self, *arguments, **options):
        return baton("--dir", self.dir, *arguments, **options)

    def json(self, *arguments, **options):
        return json.loads(self.run("--json", *arguments, **options).stdout)

    @contextlib.contextmanager
    def background(self, *arguments, stdout=subprocess.PIPE, **env):
        command = [PROGRAMS / "baton", "--dir", self.dir, *arguments]
        with subprocess.Popen(command, stdout=stdout, text=True, env=environment(**env)) as process:
            try:
                yield process
            finally:
                process.kill()

    def host_of(self, vm):
        return self.json("vm", "show", vm)["host"]

    def fence(self, host):
        """Fences its present run. That waits until the host is unreachable."""
        shown = self.json("host", "show", host, "--timeout", "2m")
        as_shown = ("--run", shown["run"], "--etag", shown["etag"])
        return self.run("host", "fence", host, "--powered-off", *as_shown, "--timeout", "2m")

    def listing(self):
        """Each VM's state and host. Where a name is listed twice, this has the unrecorded copy."""
        return {vm["name"]: (vm["state"], vm["host"]) for vm in self.json("vm", "list", "--timeout", "2m")}

    def await_state(self, kind, name, *states):
        """Returns the VM, host or migration once it is in one of these states."""

        def look():
            shown = json.loads(self.run("--json", kind, "show", name, status=None).stdout or "{}")
            return shown.get("state") in states and shown

        return eventually(look, f"{name} to be {' or '.join(states)}")

    def read(self, vm, slot):
        """Waits for the VM to run."""
        return int(self.run("vm", "read", vm, slot, "--timeout", "2m").stdout)

    def managed_write(self, host, vm, slot, value):
        """A guest's write needs only its storage. This also waits for its agent, its record and the store."""
        self.await_metric("baton_host_attached 1", host)
        assert self.await_state("vm", vm, "RUNNING", "MIGRATING")["host"] == host
        eventually(lambda: self.run("vm", "set", vm, "--priority", 1, status=None).returncode == 0, "a change")
        self.run("vm", "write", vm, slot, value, "--timeout", "2m")

    def await_metric(self, line, program="controller-0"):
        page = f"http://{self.flag(program, '--metrics')}/metrics"

        def is_shown():
            with contextlib.suppress(OSError):
                return line in urllib.request.urlopen(page, timeout=PATIENCE_S).read().decode().splitlines()

        eventually(is_shown, line)

    def ask_guest(self, host, vm, request, within_s=30):
        """The answer on the guest's socket, or None if there is none."""
        with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX) as client:
            client.settimeout(within_s)
            client.connect(str(self.dir / host / "run" / vm / "guest.sock"))
            client.sendall(f"{request}\n".encode())
            return client.makefile().readline().strip() or None

    def start_slow_migration(self, vm, *flags):
        """Creates a VM on host-0, and returns its migration to host-1 once only the device's answer is missing."""
        self.run("vm", "create", vm, "--on", "host-0", *SLOW)
        name = self.json("migrate", vm, "--to", "host-1", "--deadline", "1h", "--no-wait", *flags)["name"]

        def waiting():
            migration = self.json("migration", "show", name)
            devices = migration.get("progress", {}).get("devices", [])
            return devices and int(devices[0]["unloaded_bytes"]) > 0 and migration

        return eventually(waiting, f"{vm}'s device to be loading")

    def program(self, name):
        """Its `command` and `pid`."""
        return next(program for program in self._state()["programs"] if program["name"] == name)

    def flag(self, name, flag):
        """The value that a program was started with."""
        command = self.program(name)["command"]
        return command[command.index(flag) + 1]

    def set_flag(self, name, flag, value):
        """It takes effect when the program next starts."""
        state = self._state()
        command = next(program for program in state["programs"] if program["name"] == name)["command"]
        command[command.index(flag) + 1] = value
        (self.dir / "cluster.json").write_text(json.dumps(state))

    def rename(self, cluster_id):
        """Gives a stopped cluster another id."""
        before = self._state()["id"]
        for file in (self.dir / "cluster.json", self.dir / "storage/cluster-id"):
            file.write_text(file.read_text().replace(before, cluster_id))

    def restart(self, name, *more_flags, environment=None):
        """Stops one program as systemd would, and starts it again. It keeps `environment` from then on."""
        self.kill(name, signal.SIGTERM)
        self.start(name, *more_flags, environment=environment)

    def start(self, name, *more_flags, environment=None):
        """Starts a program that has stopped."""
        state = self._state()
        command = next(program for program in state["programs"] if program["name"] == name)["command"]
        command += more_flags
        if environment:
            command[:0] = ["/usr/bin/env", *(f"{key}={value}" for key, value in environment.items())]
        (self.dir / "cluster.json").write_text(json.dumps(state))
        self.run("up")

    def start_only(self, *names):
        """Unlike `baton up`, this leaves the other programs down, and waits for nothing."""
        state = self._state()
        for program in (program for program in state["programs"] if program["name"] in names):
            home = self.dir / program["name"]
            with (home / "log").open("a") as log:
                child = subprocess.Popen(program["command"], cwd=home, stdout=log, stderr=log, start_new_session=True)
            self._children.append(child)
            program["pid"] = child.pid
            state["sessions"].append({"dir": str(home), "leader": child.pid})
        (self.dir / "cluster.json").write_text(json.dumps(state))

    def add_host(self, name):
        """It is like host-0, and has the same ports on another loopback address."""
        baton("certs", "--dir", self.dir / "certs", "--role", "host", name)
        (self.dir / name).mkdir()
        state = self._state()
        command = [word.replace("host-0", name) for word in self.program("host-0")["command"]]
        for at in (command.index(flag) + 1 for flag in ("--listen", "--metrics")):
            command[at] = command[at].replace("127.0.0.1", f"127.0.0.{len(state['programs'])}")
        state["programs"].append({"name": name, "command": command, "pid": 0})
        (self.dir / "cluster.json").write_text(json.dumps(state))
        self.start_only(name)
        self.await_state("host", name, "UP")

    def kill(self, name, signal_number=signal.SIGKILL):
        """Ends one program, but not the processes that it has started."""
        pid = self.program(name)["pid"]
        # Its last thread exits after its entries in /proc have gone, and the kernel then continues any stopped child.
        with open(os.pidfd_open(pid)) as exited:
            os.kill(pid, signal_number)
            eventually(lambda: select.select([exited], [], [], 0)[0], f"{name} to exit")

    def crash(self, name):
        """Ends a program and all that it has started."""
        # Or an agent could see a VM die, and start it again before it is killed itself.
        self._signal_all(name, signal.SIGSTOP)

        def all_gone():
            self._signal_all(name, signal.SIGKILL)
            return not self.processes(name)

        eventually(all_gone, f"{name}'s processes to exit")

    @contextlib.contextmanager
    def paused(self, name):
        self._signal_all(name, signal.SIGSTOP)
        try:
            yield
        finally:
            self._signal_all(name, signal.SIGCONT)

    def processes(self, name=""):
        """The command line of each process of one program, or of the whole cluster, by pid."""
        found = {}
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (process / "cwd").readlink().is_relative_to(self.dir / name):
                    found[int(process.name)] = (process / "cmdline").read_text().split("\0")
        return found

    def lasting_processes(self, name=""):
        """Without each baton-disk, which comes and goes. For a moment as it starts, it has its parent's command line."""
        found, lasting = self.processes(name), {}
        for pid, command in found.items():
            with contextlib.suppress(OSError):
                parent = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
                if command[0] and not command[0].endswith("baton-disk") and found.get(parent) != command:
                    lasting[pid] = command
        return lasting

    def vm_processes(self, name=""):
        return {pid for pid, command in self.lasting_processes(name).items() if "--vm" in command}

    def _signal_all(self, name, signal_number):
        for pid in self.processes(name):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def _state(self):
        return json.loads((self.dir / "cluster.json").read_text())
