"""A fleet whose hosts can be rebooted by a rollout's command, on top of everyday.py."""

import contextlib
import os
import subprocess
import threading
import time

from rig.cluster import wait
from rig.everyday import Fleet


class Maintained(Fleet):
    """`self.reboot HOST` is a shell command that cuts that host's power, and returns once its agent has been started."""

    def __enter__(self):
        super().__enter__()
        self.workers, self.reboots, self.closing, self.power = [], [], False, threading.Lock()
        os.mkdir(self.top + "/buttons")
        self.reboot = self.script(
            "reboot", f'b={self.top}/buttons/$1\n: > "$b"\nwhile [ -e "$b" ]; do sleep 0.02; done'
        )
        self.presser = threading.Thread(target=self.serve_buttons, daemon=True)
        self.presser.start()
        return self

    def __exit__(self, *_):
        self.closing = True
        for worker in getattr(self, "workers", []):
            worker.kill()
        if hasattr(self, "presser"):
            self.presser.join(15)
        super().__exit__()

    def serve_buttons(self):
        while not self.closing:
            for host in os.listdir(self.top + "/buttons"):
                with self.power:
                    self.reboots.append((host, self.running_on(host)))
                    self.power_off(host)
                    self.start(host)
                os.remove(f"{self.top}/buttons/{host}")
            time.sleep(0.02)

    def running_on(self, host):
        """The guests there that say that they run."""
        return [
            vm
            for vm in sorted(os.listdir(f"{self.dir}/{host}/run"))
            if '"running"' in self.guest(host + "/run", vm, "stat")
        ]

    def script(self, name, text):
        with open(f"{self.top}/{name}", "w") as file:
            file.write(f"#!/bin/sh\n{text}\n")
        os.chmod(file.name, 0o755)
        return file.name

    def in_background(self, *args):
        with open(f"{self.top}/background-{len(self.workers)}", "w") as log:
            worker = subprocess.Popen(
                ["baton", *map(str, args)],
                env={**os.environ, "BATON_DIR": self.dir},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        worker.said = lambda: open(log.name).read()
        self.workers.append(worker)
        return worker

    def lines(self, name):
        with contextlib.suppress(FileNotFoundError):
            return open(f"{self.top}/{name}").read().splitlines()
        return []

    def steps(self, rollout):
        return {host["name"]: host["state"] for host in self.json("rollout", "hosts", rollout)}

    def places(self):
        return {vm["name"]: vm["host"] for vm in self.json("vm", "list")}


def offer(c, seconds):
    return wait(lambda: c.run("rollout", "next", "kernel", check=False).stdout.split(), seconds)


def take(c):
    host, lease = offer(c, 30)
    wait(lambda: lease.encode() in c.kept_by(host), 10)
    return host, lease


def restore(c, backup, host):
    c.lose_store_and_restore(backup)
    assert wait(lambda: c.ask("cluster", "show").get("restore", "0") != "0", 60)
    c.await_host(host, "UP")
