"""What the scripts about one migration share, on top of site_events.py."""

import contextlib
import json
import os
import signal

from rig.cluster import wait
from rig.site_events import Site

OVER = ("COMPLETED", "FAILED")


class Lab(Site):
    def create(self, name, host, toml):
        """Creates NAME-0 from the body of a workload's [[vms]] table, and returns that name."""
        with open(f"{self.top}/{name}.toml", "w") as file:
            file.write(f'[[vms]]\ngroup = "{name}"\n{toml}\n')
        self.run("vm", "create", "--file", file.name, "--on", host)
        return name + "-0"

    def begin(self, vm, *flags):
        return self.json("migrate", vm, "--no-wait", *flags)["name"]

    def migration(self, name):
        return self.ask("migration", "show", name)

    def await_end(self, name, seconds):
        wait(lambda: self.migration(name).get("state") in OVER, seconds)
        return self.migration(name)

    def stat(self, host, vm, timeout=3):
        answer = self.guest(host + "/run", vm, "stat", timeout)
        return json.loads(answer[3:]) if answer.startswith("ok ") else {}

    def step(self, host, vm, timeout=3):
        """How many milliseconds the guest has run; None if it does not say."""
        answer = self.guest(host + "/run", vm, "audit", timeout)
        return int(answer.split()[1]) if answer.startswith("ok ") else None

    def device_pids(self, host, vm):
        pid = self.vm_pid(host, vm)
        children = map(int, open(f"/proc/{pid}/task/{pid}/children").read().split())
        devices = self.pids("baton-device")
        return [child for child in children if child in devices]

    def freeze(self, pid):
        os.kill(pid, signal.SIGSTOP)

    def thaw(self, pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)


def outcome(migration):
    failure = migration.get("failure", {})
    took = (int(migration.get("finished_at", 0)) - int(migration.get("started_at", 0))) / 1000
    words = f"{migration.get('state')} after {migration.get('attempts')} attempt(s)"
    if migration.get("state") in OVER:
        words += f" and {took:.1f} s"
    return " | ".join(
        filter(
            None,
            [words, failure.get("reason"), failure.get("detail"), failure.get("advice"), migration.get("waiting_for")],
        )
    )
