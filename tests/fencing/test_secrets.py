"""No secret of a power device is among a process's arguments, which every user can read."""

import os
import shutil
import socket
import subprocess
import time

import pytest
from support.cluster import PATIENCE_S, PROGRAMS
from workload.machine.power_panel import AGENTS

pytestmark = pytest.mark.skipif(
    not (AGENTS / "fence_apc_snmp").exists() or not shutil.which("snmpget"), reason="needs the fence agents, and snmp"
)


def start_call(folder, agent, credentials, *options):
    (folder / "credentials").write_text(credentials)
    deadline = str(int((time.monotonic() + PATIENCE_S) * 1000))
    words = [PROGRAMS / "baton-power", "status", deadline, AGENTS / agent, folder / "credentials", "", "ip=127.0.0.1"]
    return subprocess.Popen(
        ["sh", "-c", 'exec "$@" 3>&1', "sh", *words, *options],
        stdout=subprocess.PIPE,
        text=True,
        start_new_session=True,
        env={"PATH": f"{folder}:{os.environ['PATH']}"},
    )


@pytest.mark.parametrize("version", ["1", "2c", "3"])
def test_the_snmp_tools_get_their_secrets_in_another_way(tmp_path, version):
    for tool in ("snmpget", "snmpwalk"):
        (tmp_path / tool).write_text(f'#!/bin/sh\necho "$*" >>{tmp_path}/calls\nexec {shutil.which(tool)} -r0 "$@"\n')
        (tmp_path / tool).chmod(0o755)
    agent = tmp_path / "fence_apc_snmp"
    paths = f"echo snmpget_path={tmp_path}/snmpget; echo snmpwalk_path={tmp_path}/snmpwalk"
    agent.write_text(f"#!/bin/sh\n({paths}; cat) | {AGENTS / agent.name}\n")
    agent.chmod(0o755)
    community = '#a "s3cret\\ one'
    credentials = f"community={community}\nusername=fence\npassword=s3cret-two\nsnmp_priv_passwd=s3cret-three\n"
    with socket.socket(type=socket.SOCK_DGRAM) as device:
        device.bind(("127.0.0.1", 0))
        options = f"ipport={device.getsockname()[1]}", "plug=1", f"snmp_version={version}", "shell_timeout=100"
        answer, _ = start_call(tmp_path, agent, credentials, *options).communicate()
        request = device.recv(4096, socket.MSG_DONTWAIT)
    assert (community.encode() in request) == (version != "3")
    assert "s3cret" not in (tmp_path / "calls").read_text() + answer


@pytest.mark.parametrize(
    "agent, credentials", [("fence_vmware", "password=s3cret"), ("fence_ipmilan", "hexadecimal_kg=61006200")]
)
def test_a_secret_that_cannot_be_hidden_is_refused(tmp_path, agent, credentials):
    assert "to every user" in start_call(tmp_path, agent, credentials).communicate()[0]
