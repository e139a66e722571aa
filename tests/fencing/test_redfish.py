"""fence_redfish against the few resources of a BMC that it uses."""

import base64
import contextlib
import http.server
import json
import ssl
import threading

from workload.machine.power_panel import AGENTS, PASSWORD, firmware_uuid


@contextlib.contextmanager
def redfish_service(cluster):
    """Has a system for each host, at /HOST. Yields its port."""
    off = set()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            host = self.path.removeprefix("/")
            actions = {"#ComputerSystem.Reset": {"target": self.path}}
            system = {"UUID": str(firmware_uuid(host)).upper(), "PowerState": "Off" if host in off else "On"}
            allowed = (
                self.headers["Authorization"] == "Basic " + base64.b64encode(f"fence:{PASSWORD}".encode()).decode()
            )
            body = json.dumps(system | {"Actions": actions} if allowed else {}).encode()
            self.send_response(200 if allowed else 401)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_POST(self):
            assert json.loads(self.rfile.read(int(self.headers["Content-Length"]))) == {"ResetType": "ForceOff"}
            cluster.crash(self.path.removeprefix("/"))
            off.add(self.path.removeprefix("/"))
            self.do_GET()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(cluster.viewer / "tls.crt", cluster.viewer / "tls.key")
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server.server_port
        server.shutdown()


def test_a_frozen_host_is_fenced_through_redfish(site):
    cluster = site.cluster
    (cluster.dir / "power/fence_redfish").symlink_to(AGENTS / "fence_redfish")
    site.bmc("host-0")
    with redfish_service(cluster) as port:
        device = f"fence_redfish ip=127.0.0.1 ipport={port} ssl_insecure=1 credentials=bmc systems_uri=/"
        assert "belongs to another machine" in site.give("host-0", device + "host-1", status=1)
        site.give("host-0", device + "host-0")
        site.create_vm("host-0")
        site.freeze("host-0")
        cluster.await_state("host", "host-0", "FENCED")
    assert not cluster.processes("host-0") and cluster.read("web", 1) == 11
