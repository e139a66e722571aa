"""Mounting the lab's storage in other ways, and `baton storage check` on such mounts."""

import re
import subprocess

from . import LabError
from .cluster import AS_AGENT, await_hosts, configure, mount, start_agent
from .commands import each
from .machines import HOSTS, SERVER, address, on, ssh_command
from .scenario import say


def use_nfs(version: str) -> None:
    """Every host has the storage mounted with that version, and takes guests on it even if it is unsafe."""

    def remount(host: str) -> None:
        if f"vers={version}," not in on(host, "grep /mnt/baton /proc/mounts").stdout:
            mount(host, f"vers={version},hard")
            if "--allow-unsafe-mount" in on(host, "baton-host --help").stdout:
                configure(host, "allow-unsafe-mount", "true" if version == "3" else None)
            start_agent(host)

    each(remount, HOSTS)
    await_hosts()


def check_passes(options: str) -> bool:
    """Whether the check exits with 0 on each of two hosts, which mount the storage once more for it."""
    hosts, place = HOSTS[1:], "/mnt/check"
    script = f"mkdir -p {place}; mount -o nosharecache,{options} {address(SERVER)}:/srv/baton {place}"
    each(lambda host: on(host, script), hosts)
    first_command = [*ssh_command(hosts[0]), f"{AS_AGENT} timeout 300 baton storage check {place}"]
    with subprocess.Popen(
        first_command, text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    ) as first:
        assert first.stdout
        said, second = "", None
        for line in first.stdout:
            said += line
            if not second and (command := re.search(r"baton storage check \S+ \S.*", line)):
                second = on(hosts[1], f"{AS_AGENT} timeout 300 {command[0]}", check=False, timeout=400)
    each(lambda host: on(host, f"umount {place}"), hosts)
    say(f"with {options}, the first check exits with {first.returncode}:\n{said}")
    if not second:
        raise LabError("the check printed no command for the second host")
    say(f"the second exits with {second.returncode}:\n{second.stdout}")
    return first.returncode == second.returncode == 0
