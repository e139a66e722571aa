"""A libvirt daemon in each host's network namespace, with a name, folders and certificates of its own."""

import asyncio
import shutil
import subprocess
import uuid
from pathlib import Path

from .. import CannotRun
from ..machine import linux
from ..machine.cores import Cores, confined_to
from ..machine.network import Fabric
from ..plan import Plan

_PRIVATE_FOLDERS = ("/run", "/var/lib/libvirt", "/var/cache/libvirt", "/var/log/libvirt")
# By what it is: the names under which QEMU, and libvirt's client, look for it.
_CREDENTIALS = {
    "ca.pem": ("ca-cert.pem", "cacert.pem"),
    "host.pem": ("server-cert.pem", "client-cert.pem", "clientcert.pem"),
    "host.key": ("server-key.pem", "client-key.pem", "clientkey.pem"),
}


class VirshFailed(Exception):
    pass


def check_machine() -> None:
    if not (shutil.which("libvirtd") and shutil.which("virsh")):
        raise CannotRun("libvirt is missing; run scripts/install libvirt")


class Hosts:
    def __init__(self, plan: Plan, fabric: Fabric, folder: Path, logs: Path) -> None:
        """The daemons, and their guests, end with the run's sandbox."""
        self._fabric = fabric
        self._folder = folder
        self.cores: dict[str, list[int]] = {}
        self._certificates = folder / ".certificates"
        self._make_certificates([fabric.address(host) for host in plan.hosts])
        cores = Cores(len(plan.hosts))
        for name, host in plan.hosts.items():
            self._configure(name)
            self.cores[name] = cores.deal(host.group.cores)
            with confined_to(self.cores[name]):
                self._start(name, logs / f"{name}.log")

    async def await_daemon(self, host: str) -> None:
        while not (self._folder / host / "libvirt-sock").exists():
            await asyncio.sleep(0.05)
        await self.virsh(host, "capabilities")

    def uri(self, host: str) -> str:
        """As another host reaches it."""
        return f"qemu+tls://{self._fabric.address(host)}/system?pkipath={self._certificates}"

    async def start_virsh(self, host: str, *words: str | Path) -> asyncio.subprocess.Process:
        uri = f"qemu+unix:///system?socket={self._folder / host / 'libvirt-sock'}"
        pipe = asyncio.subprocess.PIPE
        return await asyncio.create_subprocess_exec("virsh", "-q", "-c", uri, *words, stdout=pipe, stderr=pipe)

    async def virsh(self, host: str, *words: str | Path) -> str:
        process = await self.start_virsh(host, *words)
        printed, errors = await process.communicate()
        if process.returncode != 0:
            raise VirshFailed(f"virsh {words[0]} failed on {host}: {errors.decode().strip()}")
        return printed.decode()

    def _make_certificates(self, addresses: list[str]) -> None:
        folder = self._certificates
        folder.mkdir()

        def issue(name: str, *flags: str | Path) -> None:
            key = ("-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", folder / f"{name}.key")
            out = ("-subj", f"/CN={name}", "-out", folder / f"{name}.pem")
            linux.run_tool("openssl", "req", "-x509", *key, *out, *flags)

        issue("ca")
        signer = ("-CA", folder / "ca.pem", "-CAkey", folder / "ca.key")
        names = ",".join(f"IP:{address}" for address in addresses)
        issue("host", *signer, "-addext", f"subjectAltName={names}", "-addext", "basicConstraints=CA:FALSE")
        for file, aliases in _CREDENTIALS.items():
            for alias in aliases:
                (folder / alias).symlink_to(file)

    def _configure(self, host: str) -> None:
        folder = self._folder / host
        folder.mkdir()
        # libvirt looks its own name up during each pause.
        (folder / "hosts").write_text(f"{self._fabric.address(host)} {host}\n")
        daemon = {
            "unix_sock_dir": str(folder),
            "auth_unix_rw": "none",
            "host_uuid": str(uuid.uuid4()),
            "ca_file": str(self._certificates / "ca.pem"),
            "cert_file": str(self._certificates / "host.pem"),
            "key_file": str(self._certificates / "host.key"),
        }
        qemu = {
            "migration_host": self._fabric.address(host),
            "migrate_tls_x509_cert_dir": str(self._certificates),
            "migrate_tls_x509_verify": 1,
            # Baton does none of this confinement either, so libvirt is not charged for it.
            "user": "root",
            "group": "root",
            "security_driver": "none",
            "dynamic_ownership": 0,
            "namespaces": [],
            "stdio_handler": "file",
            "max_core": 0,
        }
        for name, settings in (("libvirtd.conf", daemon), ("qemu.conf", qemu)):
            (folder / name).write_text("".join(f"{key} = {value!r}\n" for key, value in settings.items()))

    def _start(self, host: str, log_path: Path) -> None:
        script = [f"mount --mkdir -t tmpfs private {folder}" for folder in _PRIVATE_FOLDERS]
        # libvirt would otherwise leave control groups behind on this machine.
        script += ["umount --lazy /sys/fs/cgroup"]
        script += ['mount --bind "$1" /etc/libvirt', 'mount --bind "$1/hosts" /etc/hosts']
        script += ['hostname "$0"', "exec libvirtd --listen"]
        command = ["unshare", "--mount", "--uts", "sh", "-ec", "\n".join(script), host, str(self._folder / host)]
        with open(log_path, "ab") as log, self._fabric.entered(host):
            subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
