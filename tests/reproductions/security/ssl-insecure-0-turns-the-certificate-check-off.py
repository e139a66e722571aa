"""An operator gives a host a trusted Redfish device with `ssl_insecure=0`. The service at that address has a certificate
that no authority of this machine has signed. The check passes, and the service is sent the password: the fence agents
take the mere presence of that option as "yes", and Baton passes it on. The certificate should be refused, or the option.
With --control the option is left out, which ought to mean the same."""

import base64
import http.server
import ssl
import threading

from rig.cluster import finish
from rig.powered_site import CONTROL, Site
from workload.machine.power_panel import AGENTS, PASSWORD


def main():
    heard = []

    class Service(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            heard.append(base64.b64decode(self.headers.get("Authorization", "Basic ")[6:]).decode())
            body = b'{"PowerState": "On"}'
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    with Site() as site, http.server.ThreadingHTTPServer(("127.0.0.1", 0), Service) as server:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(site.viewer / "tls.crt", site.viewer / "tls.key")
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        site.add_power_panel("1m")
        (site.dir / "power/fence_redfish").symlink_to(AGENTS / "fence_redfish")
        device = f"fence_redfish ip=127.0.0.1 ipport={server.server_port} systems_uri=/1 credentials=bmc trusted"
        done = site.say("fencing", "devices", "host-0", device + ("" if CONTROL else " ssl_insecure=0"))
        server.shutdown()
        assert done.returncode in (0, 1, 2)
        print("the service got the password:", f"fence:{PASSWORD}" in heard)
        return f"fence:{PASSWORD}" in heard


finish(main)
