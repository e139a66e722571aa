"""A controller tells a crowd of agents from its other callers by their first packet."""

import json
import socket
import subprocess

from support.cluster import PROGRAMS


def test_an_agent_offers_its_protocol_name_before_the_handshake(tmp_path):
    certificates, hosts = tmp_path / "certs", tmp_path / "hosts.json"
    subprocess.run([PROGRAMS / "baton", "certs", "--dir", certificates, "--role", "host", "h"], check=True)
    hosts.write_text(json.dumps({"hosts": [{"spec": {"name": "h0", "rack": "r", "vm_slots": 1}}]}))
    with socket.create_server(("127.0.0.1", 0)) as controller:
        controller.settimeout(60)
        port = controller.getsockname()[1]
        flags = ["--name", "h", "--listen", f"127.0.0.2:{port}", "--controllers", f"127.0.0.1:{port}"]
        agents = subprocess.Popen(
            [PROGRAMS / "baton-hollow", *flags, "--hosts", hosts, "--certs", certificates / "host-h"]
        )
        try:
            first_packet = b""
            while not first_packet:
                with controller.accept()[0] as connection:
                    connection.settimeout(60)
                    first_packet = connection.recv(4096)
        finally:
            agents.kill()
            agents.wait()
    assert b"\x02h2\x0bbaton-agent" in first_packet
