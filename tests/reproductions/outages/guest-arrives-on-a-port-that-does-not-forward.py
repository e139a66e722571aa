"""A real guest with a NIC is migrated, and the hosts' bridge runs the spanning tree protocol, with the kernel's default delays.

The destination's new tap forwards nothing for 30 s. Baton switches over at once all the same, and reports a pause of milliseconds, while
the guest's clients get no answer for half a minute or more. It should wait for the port, or refuse the bridge.
With --control the bridge does not run that protocol.
"""

import contextlib
import socket
import subprocess
import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.real_guests import Guest, own_network


def main():
    with own_network("br0", "192.0.2.1/24"), cluster_with_images("--bridge", "br0") as (cluster, _):
        Guest(cluster, "web", "--nic", "br0", settings="address=192.0.2.2/24").stat()
        # Only now, to save the wait for the first tap, which goes on forwarding.
        subprocess.run(["ip", "link", "set", "br0", "type", "bridge", "stp_state", "0" if CONTROL else "1"], check=True)
        with socket.create_connection(("192.0.2.2", 7), 60) as client:

            def time_to_answer():
                began = time.monotonic()
                client.sendall(b"stat\n")
                with contextlib.suppress(TimeoutError):
                    assert client.recv(4096)
                return time.monotonic() - began

            assert time_to_answer() < 10
            print(cluster.run("migrate", "web", "--pause-budget", "3s", "--deadline", "1m", status=None).stdout)
            waited = time_to_answer()
        print(f"After the migration had ended, the client waited {waited:.1f} s for an answer.")
        return waited > 12


finish(main)
