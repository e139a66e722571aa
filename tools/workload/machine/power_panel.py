"""Simulated power devices: a BMC that speaks IPMI, by ipmi_sim, or an outlet with a small fence agent of its own.

Both keep their state in one folder. `off/HOST` exists while the host is off. A device that is told to cut the power
creates `cuts/HOST`, and whoever owns the panel then ends the host's processes and calls `set_off`.
"""

import os
import shutil
import socket
import subprocess
import uuid
from pathlib import Path
from typing import Any

AGENTS = Path("/usr/sbin")
PASSWORD = "pa55'word'#1"
_SWITCH = Path(__file__).with_name("power_switch")
_CONFIGURATION = """name "bmc"
set_working_mc 0x20
startlan 1
  addr {address} {port}
  priv_limit admin
  allowed_auths_admin md5
  guid {guid}
endlan
chassis_control "./switch . {host}"
user 2 true "fence" "{password}" admin 10 md5
"""
_COMMANDS = """mc_setbmc 0x20
mc_add 0x20 0 no-device-sdrs 1 1 0 0x80 0 0
mc_enable 0x20
"""


def missing_tools() -> list[str]:
    """Those that a BMC needs."""
    return [tool for tool in ("ipmi_sim", "ipmitool", str(AGENTS / "fence_ipmilan")) if not shutil.which(tool)]


def firmware_uuid(host: str) -> uuid.UUID:
    return uuid.uuid5(uuid.NAMESPACE_DNS, host)


class Panel:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self.bmcs: dict[str, subprocess.Popen[bytes]] = {}
        for part in ("off", "cuts", "credentials", "bmcs"):
            (folder / part).mkdir(parents=True)
        (folder / "credentials/bmc").write_text(f"username=fence\npassword={PASSWORD}\n")
        (folder / "commands").write_text(_COMMANDS)
        for name, program in (
            ("switch", _SWITCH),
            ("fence_switch", _SWITCH),
            ("fence_ipmilan", AGENTS / "fence_ipmilan"),
        ):
            (folder / name).symlink_to(program)

    @property
    def controller_flags(self) -> dict[str, Path]:
        return {"--fence-agents": self._folder, "--fence-credentials": self._folder / "credentials"}

    def machine_root(self, host: str) -> Path:
        """For the agent's --machine-root, so that it reports the UUID that its BMC has."""
        root = self._folder / "machines" / host
        for name in ("proc/sys/kernel/random/boot_id", "sys/class/dmi/id/product_uuid"):
            (root / name).parent.mkdir(parents=True, exist_ok=True)
            (root / name).write_text(f"{firmware_uuid(host)}\n")
        return root

    def start_bmc(self, host: str, address: str) -> dict[str, Any]:
        """Returns its PowerDevice."""
        with socket.socket(type=socket.SOCK_DGRAM) as free:
            free.bind((address, 0))
            port = free.getsockname()[1]
        state = self._folder / "bmcs" / str(port)
        if state.exists():  # Another BMC has yet to bind that port.
            return self.start_bmc(host, address)
        state.mkdir()
        settings = {"address": address, "port": port, "guid": firmware_uuid(host).hex, "password": PASSWORD}
        (state / "lan.conf").write_text(_CONFIGURATION.format(host=host, **settings))
        command = ["ipmi_sim", "-n", "-c", str(state / "lan.conf"), "-f", "commands", "-s", str(state)]
        self.bmcs[host] = subprocess.Popen(
            command, cwd=self._folder, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL
        )
        options = {"ip": address, "ipport": str(port), "lanplus": "1", "cipher": "3"}
        return {"agent": "fence_ipmilan", "options": options, "credentials": "bmc"}

    def outlet(self, host: str) -> dict[str, Any]:
        """Its PowerDevice. A call costs a hundredth of what a BMC's does, and sends nothing to that address."""
        return {"agent": "fence_switch", "options": {"ip": "127.0.0.1", "plug": host}, "trusted": True}

    def cuts_asked_for(self) -> list[str]:
        return os.listdir(self._folder / "cuts")

    def is_off(self, host: str) -> bool:
        return (self._folder / "off" / host).exists()

    def set_off(self, host: str) -> None:
        (self._folder / "off" / host).touch()
        (self._folder / "cuts" / host).unlink(missing_ok=True)

    def set_on(self, host: str) -> None:
        (self._folder / "off" / host).unlink()

    def close(self) -> None:
        for bmc in self.bmcs.values():
            bmc.kill()
            bmc.wait()
