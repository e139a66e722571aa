"""A long pause of a guest whose memory moves in QEMU's stream, as it does if its process is of the last release."""

import contextlib
import subprocess

import pytest
from support.cluster import Cluster, eventually
from support.real_guests import Guest, fill_with_images, own_network
from support.releases import LAST_RELEASE, needs_release, programs_of
from support.upgrade import command_line_of, upgrade, upgrade_control_plane


class PausedInVain(Exception):
    pass


def limit_to_80_mbit(port):
    commands = f"""qdisc add dev lo root handle 1: htb
        class add dev lo parent 1: classid 1:1 htb rate 80mbit burst 128k quantum 60000
        qdisc add dev lo parent 1:1 bfifo limit 400k
        filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:1"""
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    subprocess.run(["tc", "-batch", "-"], input=commands, text=True, check=True)


# It is not strict, since a guest that is short of CPU rewrites less.
@pytest.mark.xfail(reason="open bug: the stream's estimate of what is left is too low", raises=PausedInVain)
@needs_release(LAST_RELEASE)
def test_it_is_begun_only_if_it_will_fit(tmp_path):
    with own_network("br0", "192.0.2.1/24"), contextlib.ExitStack() as stack:
        with command_line_of(programs_of(LAST_RELEASE)):
            cluster = stack.enter_context(Cluster("--images", fill_with_images(tmp_path), "--hosts", 2))
            Guest(cluster, "busy", settings="fill=40 hot=40 dirty=80000").stat()
        upgrade_control_plane(cluster)
        for host in ("host-0", "host-1"):
            upgrade(cluster, host, until="attached")
        limit_to_80_mbit(cluster.flag("host-1", "--listen").rpartition(":")[2])
        # One copy of what it rewrites takes under 5 s.
        cluster.run("vm", "set", "busy", "--pause-budget", "1ms", "--when-stuck", "pause", "--longest-pause", "8s")
        drain = cluster.json("drain", "host-0", "--deadline", "30s", "--no-wait")["name"]
        eventually(lambda: cluster.json("drain", "show", drain)["state"] != "RUNNING", "the drain's end", 300)
        if "had to be undone" in (events := cluster.run("events").stdout):
            raise PausedInVain(events)
