"""Ordinary conditions of a fleet, on top of site_events.py."""

import json
import socket
import sys

from rig.site_events import Site

CONTROL = "--control" in sys.argv
MEDIUM = ("--memory", "16MiB")


def hosts(first, last):
    return [f"host-{i}" for i in range(first, last + 1)]


class Fleet(Site):
    def start_again(self, name):
        self.restart_agent(name)
        self.await_host(name, "UP")

    def configure(self, names, flag, value):
        for name in names:
            self.set_flag(name, flag, value)
            self.start_again(name)

    def use_up_memory(self, names):
        """Those hosts see 8 MiB free, each in a mount namespace of its own. Needs root."""
        with open(self.top + "/meminfo", "w") as meminfo:
            meminfo.write("MemTotal: 16000000 kB\nMemAvailable: 8192 kB\nSwapFree: 0 kB\n")
        hide = ["unshare", "-m", "sh", "-c", 'mount --bind "$0" /proc/meminfo && exec "$@"', meminfo.name]
        for name in names:
            self.set_command(name, hide + self.program(name)["command"])
            self.start_again(name)

    def close_migration_port(self, names, silently=False):
        """As a firewall would: other hosts' calls are refused, or get no answer. The agents still reach their controller."""
        port = socket.socket()
        self.undo.append(port.close)
        port.bind(("127.0.0.1", 0))
        if silently:
            port.listen()
        self.configure(names, "--advertise", f"127.0.0.1:{port.getsockname()[1]}")

    def start_from_file(self, name, lines, leave_out=()):
        """Restarts a program with its flags in a --config file, and those lines after them."""
        self.stop(name)
        path, *words = self.program(name)["command"]
        with open(f"{self.top}/{name}.toml", "w") as file:
            file.writelines(
                f"{flag[2:]} = {value if value.isdigit() else json.dumps(value)}\n"
                for flag, value in zip(words[::2], words[1::2])
                if flag not in leave_out
            )
            file.write(lines)
        self.set_command(name, [path, "--config", file.name])
        self.start(name)

    def conclude(self, *args, timeout=120):
        """Runs a command that waits, and prints what it says apart from its progress."""
        done = self.run(*args, check=False, timeout=timeout)
        said = [
            line for line in (done.stdout + done.stderr).splitlines() if line and not line.startswith(("[", "Started"))
        ]
        print(f"$ baton {' '.join(map(str, args))}   -> exit {done.returncode}", *said, sep="\n")
        return done

    def destinations_tried(self):
        migrations = self.json("migration", "list")
        tried = {host for m in migrations for host in [m["destination"], *m["earlier_hosts"]]}
        return f"{sum(m['attempts'] for m in migrations)} attempts, to: {' '.join(sorted(tried))}"

    def fence(self, host):
        self.await_host(host, "UNREACHABLE")
        assert self.conclude(
            "host", "fence", host, "--powered-off", "--run", self.json("host", "show", host)["run"]
        ).returncode in (0, 1)

    def vms_down(self):
        return [vm["name"] for vm in self.json("vm", "list") if vm["state"] != "RUNNING"]
