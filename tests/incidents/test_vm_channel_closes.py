"""A connection to a VM's agent socket does not cut the VM off from its agent.

tests/simulated_vm/hung_device_test.cc closes the channel itself, in each phase of a handover.
"""

import socket

from support.cluster import Cluster


def dial(cluster, host, vm):
    caller = socket.socket(socket.AF_UNIX)
    caller.connect(str(cluster.dir / host / "run" / vm / "agent.sock"))
    return caller


def test_stray_connections_end_neither_writes_nor_a_migration():
    with Cluster("--hosts", "2") as cluster:
        name = cluster.start_slow_migration("db")["name"]
        processes = cluster.vm_processes()
        for host in ("host-0", "host-1"):
            dial(cluster, host, "db").close()
        with dial(cluster, "host-0", "db") as lingering:
            lingering.sendall(b"GET / HTTP/1.0\r\n\r\n")
            assert cluster.ask_guest("host-0", "db", "write 1 7") == "ok"
            migration = cluster.json("migration", "show", name)
            assert (migration["state"], migration["attempts"]) == ("RUNNING", 1)
            assert cluster.vm_processes() == processes

            # The strays are still waiting when the next agent dials.
            cluster.restart("host-0")
            cluster.managed_write("host-0", "db", 2, 8)
