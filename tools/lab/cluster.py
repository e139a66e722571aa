"""Baton on the lab's machines, set up as docs/install.md says. The store and the controller run outside the emulator,
where they are fast."""

import shlex
import subprocess
from pathlib import Path

from . import CACHE, HERE, REPOSITORY, RUN, machines
from .commands import PATIENCE_S, Done, each, run, spawn, until
from .machines import HOSTS, NUMBERS, SERVER, address, on, put
from .namespaces import CONTROL

MOUNT = "vers=4.2,hard,lookupcache=positive"
IMAGES = "/mnt/baton/images"
# NFS goes by numbers, so the agent's user needs the same one everywhere.
AGENT_ID = 900
AS_AGENT = "sudo -u baton-host"


def baton(*words: object, check: bool = True, timeout: float = PATIENCE_S) -> Done:
    return run("baton", *words, check=check, timeout=timeout)


def package_of(host: str) -> Path:
    return RUN / f"{host}.deb"


def make_fence_agent() -> Path:
    """Returns its folder. A controller does not pass its variables on."""
    agent = RUN / "agents/fence_lab"
    agent.parent.mkdir()
    command = [
        "env",
        f"LAB_DIR={RUN}",
        f"LAB_INSIDE={RUN}",
        f"LAB_CACHE={CACHE}",
        f"{REPOSITORY}/scripts/lab",
        "outlet",
    ]
    agent.write_text(f"#!/bin/sh\nexec {shlex.join(command)}\n")
    agent.chmod(0o755)
    return agent.parent


def start_control_plane() -> None:
    pki = RUN / "pki"
    holders = {"store": ["store-0"], "store-client": ["controller-0"], "controller": ["controller-0"]}
    for role, names in (holders | {"host": list(HOSTS), "operator": ["lab"]}).items():
        baton("certs", "--dir", pki, "--role", role, *names)
    store = "baton-store --name store-0 --members store-0=127.0.0.1:7420:7421 --cluster-id lab".split()
    store += ["--data-dir", f"{RUN}/store", "--certs", f"{pki}/store-store-0"]
    (RUN / "store").mkdir(mode=0o700)
    run(*store, "--create")
    spawn("store", *store)
    controller = f"""baton-controller --name controller-0 --cluster-id lab --store 127.0.0.1:7420
                     --listen {CONTROL}:7400 --advertise {CONTROL}:7400""".split()
    controller += ["--certs", f"{pki}/controller-controller-0", "--store-certs", f"{pki}/store-client-controller-0"]
    spawn("controller", *controller, "--state-dir", RUN / "controller", "--fence-agents", make_fence_agent())


def with_clock_port(initrd: Path) -> Path:
    """The small guest's initrd, with clock-init added."""
    cpio = ["busybox", "cpio", "-o", "-H", "newc"]
    more = subprocess.check_output(cpio, input=b"clock-init\n", cwd=HERE, stderr=subprocess.DEVNULL)
    (RUN / "initrd").write_bytes(initrd.read_bytes() + more)
    return RUN / "initrd"


def set_up_server() -> None:
    guest = REPOSITORY / "build/guest"
    put(SERVER, guest / "kernel", "/srv/baton/images/kernel")
    put(SERVER, with_clock_port(guest / "initrd"), "/srv/baton/images/initrd")
    # A server that has never run has no locks to wait for. Later restarts have their whole period of grace.
    script = f"""chown -R {AGENT_ID}:{AGENT_ID} /srv/baton
        echo '/srv/baton 192.0.2.0/24(rw,sync,no_subtree_check)' >/etc/exports
        systemctl --quiet enable --now nfs-server; echo Y >/proc/fs/lockd/nlm_end_grace; sync"""
    on(SERVER, script)


def install(host: str, package: Path) -> None:
    """Installs or upgrades Baton."""
    put(host, package, "/root/baton.deb")
    on(host, "dpkg --force-confold -i /root/baton.deb")


def configure(host: str, setting: str, value: str | None) -> None:
    """Changes a line of host.toml, or with None removes it. The agent reads that as it starts."""
    on(host, setting_script({setting: value}))


def setting_script(settings: dict[str, str | None]) -> str:
    lines = [f"sed -i '/^{name} = /d' /etc/baton/host.toml" for name in settings]
    lines += [f"echo '{name} = {value}' >>/etc/baton/host.toml" for name, value in settings.items() if value]
    return "\n".join(lines)


def set_up_host(host: str) -> None:
    on(host, f"groupadd -g {AGENT_ID} baton-host; useradd -r -M -u {AGENT_ID} -g {AGENT_ID} baton-host")
    install(host, package_of(host))
    run("tar", "-cf", RUN / f"pki/{host}.tar", "-C", RUN / f"pki/host-{host}", ".")
    put(host, RUN / f"pki/{host}.tar", "/root/certs.tar")
    settings: dict[str, str | None] = {
        "name": f'"{host}"',
        "advertise": f'"{address(host)}:7410"',
        "controllers": f'["{CONTROL}:7400"]',
        "qemu": '"kvm"',
        "bridge": '["br0"]',
    }
    script = f"""echo "127.0.1.1 {host}" >>/etc/hosts
        mkdir -p /etc/baton/host /etc/systemd/system/baton-host.service.d /mnt/baton
        tar -xf /root/certs.tar -C /etc/baton/host; chown -R baton-host /etc/baton/host
        {setting_script(settings)}
        printf '[Service]\\nSupplementaryGroups=kvm\\nAmbientCapabilities=CAP_NET_ADMIN CAP_NET_RAW\\n' \\
            >/etc/systemd/system/baton-host.service.d/override.conf
        cd /etc/systemd/network
        printf '[NetDev]\\nName=br0\\nKind=bridge\\n' >br0.netdev
        printf '[Match]\\nName=br0\\n[Link]\\nRequiredForOnline=no\\n[Network]\\nLinkLocalAddressing=no\\n' >br0.network
        printf '[Match]\\nName=eth1\\n[Link]\\nRequiredForOnline=no\\n[Network]\\nBridge=br0\\n' >eth1.network
        systemctl restart systemd-networkd"""
    on(host, script)


def mount(host: str, options: str) -> None:
    """Stops the agent, and mounts the storage anew. The host must have no guests."""
    script = f"""systemctl stop baton-host
        for try in $(seq 10); do ! mountpoint -q /mnt/baton || umount /mnt/baton || {{ sleep 1; continue; }}; break; done
        sed -i '\\,/mnt/baton,d' /etc/fstab
        echo '{address(SERVER)}:/srv/baton /mnt/baton nfs {options} 0 0' >>/etc/fstab
        systemctl daemon-reload; mount /mnt/baton"""
    on(host, script)


def start_agent(host: str) -> None:
    on(host, "systemctl --quiet enable --now baton-host; sync")


def await_hosts() -> None:
    until("the hosts have attached", lambda: baton("host", "list").stdout.count(" up ") == len(HOSTS), 120)


def remount(options: str) -> None:
    each(lambda host: mount(host, options), HOSTS)
    each(start_agent, HOSTS)
    await_hosts()


def give_outlets() -> None:
    """Lets Baton read and cut the hosts' power."""
    (RUN / "outlets").write_text("".join(f"{host} fence_lab ip=127.0.0.1 plug={host} trusted\n" for host in HOSTS))
    baton("fencing", "devices", "--from", RUN / "outlets")


def start() -> None:
    """Each machine's image and each host's package must be in place."""
    machines.make_network()
    for machine in NUMBERS:
        machines.make_disk(machine)
        machines.power_on(machine)
    start_control_plane()
    each(machines.await_boot, NUMBERS)
    each(lambda machine: set_up_host(machine) if machine in HOSTS else set_up_server(), NUMBERS)
    each(lambda host: mount(host, MOUNT), HOSTS)
    on(HOSTS[0], f"{AS_AGENT} baton storage create /mnt/baton --cluster-id lab")
    each(start_agent, HOSTS)
    await_hosts()
