"""Things that happen to a site, on top of cluster.py. Unlike `baton up`, `start` leaves the other programs down."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import urllib.request

from rig.cluster import Cluster, alive, pb, wait
from rig.ports import free_address

os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
SMALL = ("--memory", "4MiB")
# The store's key for each note begins with this. See Site.keep_notes.
NOTE = b"state/receipt/note-"


def key_of_note(number):
    return NOTE + b"%06d" % number


class Site(Cluster):
    api = None

    def start(self, *names):
        for name in names:
            state = self.state()
            program = next(p for p in state["programs"] if p["name"] == name)
            home = f"{self.dir}/{name}"
            with open(home + "/log", "a") as log:
                program["pid"] = subprocess.Popen(
                    program["command"],
                    cwd=home,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                ).pid
            state["sessions"].append({"dir": home, "leader": program["pid"]})  # So that `baton down` ends it.
            json.dump(state, open(self.dir + "/cluster.json", "w"))

    def restart(self, name):
        self.stop(name)
        self.start(name)

    def add_host(self, name):
        self.run("certs", "--dir", self.dir + "/certs", "--role", "host", name)
        state = self.state()
        command = [word.replace("host-0", name) for word in self.program("host-0")["command"]]
        for flag in ("--listen", "--metrics"):
            command[command.index(flag) + 1] = free_address()
        state["programs"].append({"name": name, "command": command, "pid": 0})
        json.dump(state, open(self.dir + "/cluster.json", "w"))
        os.mkdir(f"{self.dir}/{name}")
        self.start(name)
        self.await_host(name, "UP")

    def vm_pid(self, host, vm):
        return int(open(f"{self.dir}/{host}/run/{vm}/lock").read())

    def set_command(self, name, command):
        state = self.state()
        next(p for p in state["programs"] if p["name"] == name)["command"] = command
        json.dump(state, open(self.dir + "/cluster.json", "w"))

    def kept_by(self, host):
        """The bytes of the file in which it keeps its position of the store."""
        with contextlib.suppress(FileNotFoundError):
            return open(f"{self.dir}/{host}/data/.store-position", "rb").read()
        return b""

    def power_off(self, host):
        pids = [self.program(host)["pid"]]
        for vm in os.listdir(f"{self.dir}/{host}/run"):
            with contextlib.suppress(OSError, ValueError):
                pids.append(self.vm_pid(host, vm))
        pids = list(filter(self.owns, pids))
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        assert wait(lambda: not any(map(alive, pids)), 10)

    def copy_store_disk(self, to):
        self.stop("store-0")
        shutil.copytree(self.dir + "/store-0/data", f"{self.top}/{to}")
        self.start("store-0")
        assert wait(lambda: self.ask("cluster", "show").get("hosts_awaited") == 0, 30)

    def mount_store_disk(self, copy):
        shutil.rmtree(self.dir + "/store-0/data")
        shutil.copytree(f"{self.top}/{copy}", self.dir + "/store-0/data")

    def lose_store_and_restore(self, backup, timeout=60):
        """As docs/runbook.md says."""
        self.stop("store-0")
        shutil.rmtree(self.dir + "/store-0/data")
        subprocess.run(
            [*self.program("store-0")["command"], "--create", "--store-only", "--cluster-id", self.state()["id"]],
            check=True,
            capture_output=True,
        )
        self.start("store-0")
        self.run("cluster", "restore", backup, "--timeout", "30s", timeout=timeout)

    def restart_agent(self, host):
        """Returns once the new agent has a run."""
        before = self.run_of(host)[1]
        self.restart(host)
        assert wait(lambda: self.ask("host", "show", host).get("run", before) != before, 20)

    def ask(self, *args):
        """What the command prints as JSON; nothing if it fails."""
        done = self.run(*args, "--json", "--timeout", "3s", check=False)
        return json.loads(done.stdout) if done.returncode == 0 else {}

    def await_host(self, name, state):
        reached = wait(lambda: self.ask("host", "show", name).get("state") == state, 30)
        assert reached, f"{name} is not {state}: {self.log(name, '')[-3:]}"

    def runners(self, vm):
        """The hosts on which a guest of that name says that it runs."""
        hosts = [p["name"] for p in self.state()["programs"] if p["name"].startswith("host-")]
        return [host for host in hosts if '"running"' in self.guest(host + "/run", vm, "stat")]

    def is_attached(self, host):
        """By its agent's own word. The records say so for some seconds after it has gone."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), opener.open(
            f"http://{self.flag(host, '--metrics')}/metrics", None, 3
        ) as page:
            return b"\nbaton_host_attached 1" in page.read()
        return False

    def managed_write(self, host, vm, slot, value, seconds=0):
        """Whether the whole chain works: the agent is attached, the store confirms a change to the VM, which is recorded
        as running there, and the guest confirms that write. The last needs none of the others."""

        def works():
            changed = self.is_attached(host) and self.ask("vm", "set", vm, "--priority", 1)
            is_recorded = changed and (changed[0]["state"], changed[0]["host"]) == ("RUNNING", host)
            return bool(is_recorded) and self.guest(host + "/run", vm, f"write {slot} {value}") == "ok"

        return wait(works, seconds)

    def keep_notes(self, *numbers):
        """Has the API keep one small record for each, in a write of its own: the answer to a call with that key."""
        for number in numbers:
            assert wait(lambda: self.delete_nothing("none", number), 30) == "NOT_FOUND", "no note is confirmed"

    def has_note(self, number, seconds=30):
        """None if controller-0 does not answer. It answers from memory, unless it has started since."""
        answer = wait(lambda: self.delete_nothing("another", number), seconds)
        return answer and answer != "NOT_FOUND"

    def delete_nothing(self, vm, number):
        import grpc

        if not self.api:
            self.api = self.channel("operator-local")
        request = pb(f1=vm, f2=f"note-{number:06}", f50="none")
        code = self.api.unary_unary("/baton.v1.Baton/DeleteVm").future(request, timeout=10).code()
        if code in (grpc.StatusCode.NOT_FOUND, grpc.StatusCode.INVALID_ARGUMENT):
            return code.name
        self.api = self.api.close()

    def serves(self, vm, slot, value):
        """It runs once, under an agent that is attached, and is listed as running there. It has that value in that slot,
        and confirms a write."""
        hosts, listed = self.runners(vm), self.ask("vm", "show", vm)
        return (
            len(hosts) == 1
            and (listed.get("state"), listed.get("host")) == ("RUNNING", hosts[0])
            and self.is_attached(hosts[0])
            and self.guest(hosts[0] + "/run", vm, f"read {slot}") == f"ok {value}"
            and self.guest(hosts[0] + "/run", vm, "write 255 1") == "ok"
        )
