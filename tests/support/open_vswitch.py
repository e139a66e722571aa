"""An Open vSwitch of the test's own, in its network namespace. Its datapath is in user space, and needs no module."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from unittest import mock

import pytest

from support.cluster import eventually

PATH = f"{os.environ['PATH']}:/usr/sbin"


def vsctl(words):
    return subprocess.run(
        ["ovs-vsctl", "--timeout=120", *words.split()], check=True, capture_output=True, text=True
    ).stdout


def add_bridge(name):
    vsctl(f"add-br {name} -- set bridge {name} datapath_type=netdev")


@contextlib.contextmanager
def open_vswitch():
    """Programs that start meanwhile find it by their environment. Yields its database's process."""
    if not shutil.which("ovs-vswitchd", path=PATH):
        pytest.skip("this needs openvswitch-switch")
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(prefix="ovs-"))
        places = dict.fromkeys(("OVS_RUNDIR", "OVS_DBDIR", "OVS_LOGDIR", "OVS_SYSCONFDIR"), folder)
        stack.enter_context(mock.patch.dict(os.environ, places, PATH=PATH))

        def start(*command):
            process = stack.enter_context(subprocess.Popen([*command, "--verbose=warn"]))
            stack.callback(process.kill)
            return process

        subprocess.run(["ovsdb-tool", "create"], check=True)
        database = start("ovsdb-server", f"--remote=punix:{folder}/db.sock")
        eventually(lambda: os.path.exists(f"{folder}/db.sock"), "Open vSwitch's database")
        # Without this, that datapath drops the checksums that a guest leaves to its host.
        vsctl("--retry --no-wait init -- set Open_vSwitch . other_config:userspace-tso-enable=true")
        start("ovs-vswitchd", "--disable-system", "--pidfile")
        yield database
