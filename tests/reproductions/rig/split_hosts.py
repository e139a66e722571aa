"""A cluster whose hosts each have a network namespace and a bridge br0 of their own, joined by a switch."""

import contextlib
import ctypes
import signal
import subprocess

from rig.qemu_guests import cluster_with_images
from support.bridges import client_on, ip
from support.cluster import eventually
from support.real_guests import own_network
from support.store import edit_command, logged


def on(host, *commands):
    subprocess.run(["ip", "-n", host, "-batch", "-"], input="\n".join(commands), text=True, check=True)


def make_bridge(host, mtu):
    on(host, "link add br0 type bridge", f"link set up0 mtu {mtu} master br0 up", f"link set br0 mtu {mtu} up")


def say(cluster, *words):
    done = cluster.run(*words, status=None)
    lines = (done.stdout + done.stderr).splitlines()
    print("$ baton", *words, f"-> {done.returncode}", *(f"\n    {line}" for line in lines[-22:]))
    return done


def hide_named_namespaces():
    """Those that this process names from now on are its own, and end with it."""
    clone_newns = 0x20000
    assert ctypes.CDLL(None).unshare(clone_newns) == 0
    script = "mount --make-rprivate / && mkdir -p /run/netns && mount -t tmpfs none /run/netns"
    subprocess.run(script, shell=True, check=True)


@contextlib.contextmanager
def split_cluster(mtus, *flags):
    """Yields the cluster, its images, and whether a client on the switch reaches an address."""
    hide_named_namespaces()
    with own_network("mgmt", "198.51.100.1/24"):
        ip("link add switch up type bridge")
        with (
            client_on("switch", "192.0.2.1/24") as reaches,
            cluster_with_images("--hosts", len(mtus), "--bridge", "switch", *flags) as (cluster, images),
        ):
            cluster.kill("controller-0", signal.SIGTERM)
            port = cluster.flag("controller-0", "--listen").split(":")[1]
            cluster.set_flag("controller-0", "--listen", f"0.0.0.0:{port}")
            edit_command(cluster, "controller-0", lambda old: [*old, "--advertise", f"198.51.100.1:{port}"])
            cluster.start_only("controller-0")
            for number, mtu in enumerate(mtus):
                host, address = f"host-{number}", f"198.51.100.{10 + number}"
                ip(
                    f"netns add {host}",
                    f"link add m{number} type veth peer name mgmt netns {host}",
                    f"link set m{number} master mgmt up",
                    f"link add s{number} mtu 9000 type veth peer name up0 netns {host}",
                    f"link set s{number} master switch up",
                )
                on(host, "link set lo up", f"address add {address}/24 dev mgmt", "link set mgmt up")
                make_bridge(host, mtu)
                cluster.kill(host, signal.SIGTERM)
                cluster.set_flag(host, "--bridge", "br0")
                cluster.set_flag(host, "--listen", cluster.flag(host, "--listen").replace("127.0.0.1", address))
                cluster.set_flag(
                    host, "--controllers", cluster.flag(host, "--controllers").replace("127.0.0.1", "198.51.100.1")
                )
                edit_command(cluster, host, lambda old: ["/usr/bin/nsenter", f"--net=/run/netns/{host}", *old])
                before = logged(cluster, host, '"message":"attached"')
                cluster.start_only(host)
                eventually(lambda: logged(cluster, host, '"message":"attached"') > before, f"{host} to attach", 60)
            yield cluster, images, reaches
