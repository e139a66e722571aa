"""A runner that is root gives each program only what the package's systemd unit gives it.

The programs keep user 0 but lose its capabilities, except the one that lets them into a checkout in a user's home.
"""

import configparser
import functools
import os
import subprocess

from .. import REPOSITORY

_PACKAGING = REPOSITORY / "packaging"


def prepare_machine() -> None:
    """Does what the agent's unit does before it starts the agent, which only the machine's own network namespace can.
    As there, a failure is left for the agent to report."""
    if os.geteuid() == 0:
        subprocess.run([_PACKAGING / "allow-congestion-control"], stderr=subprocess.DEVNULL)


@functools.cache
def launcher(role: str, *more_capabilities: str) -> tuple[str, ...]:
    """The words to put before the command of a "host", "controller" or "store"."""
    if os.geteuid() != 0:
        return ()
    unit = configparser.ConfigParser(strict=False, interpolation=None)
    unit.read_string((_PACKAGING / f"baton-{role}.service").read_text())
    service = unit["Service"]
    kept = ["dac_override", *more_capabilities]
    kept += [name.removeprefix("CAP_").lower() for name in service.get("AmbientCapabilities", "").split()]
    # In a container even root may not raise this limit, so the capability that overrides it stands in for it.
    if "LimitRTPRIO" in service:
        kept.append("sys_nice")
    return "setpriv", "--no-new-privs", "--inh-caps=-all", "--bounding-set=" + ",+".join(["-all", *kept])
