"""Things that happen to a store of three members, on top of site_events.py."""

import contextlib
import os
import signal
import socket
import threading
from pathlib import Path

from rig.cluster import alive, unpb, wait
from rig.site_events import Site

os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
MEMBERS = ("store-0", "store-1", "store-2")


class Stores(Site):
    def data(self, member):
        return f"{self.dir}/{member}/data"

    def etcd_pid(self, member):
        """Not the `etcd --version` that a member runs first."""
        pid = self.program(member)["pid"]
        with contextlib.suppress(OSError, IndexError):
            child = int(open(f"/proc/{pid}/task/{pid}/children").read().split()[0])
            return child if b"--listen-peer-urls" in open(f"/proc/{child}/cmdline", "rb").read() else None

    def cut_power(self, *names):
        pids = [pid for name in names for pid in (self.program(name)["pid"], self.etcd_pid(name)) if self.owns(pid)]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        assert wait(lambda: not any(map(alive, pids)), 10)

    def let_its_database_lag(self, member):
        """A lone member then confirms writes that only its log has, as those of 0.2.0 did. Their disks must still open."""
        etcd = Path(self.top, "etcd")
        etcd.write_text('#!/bin/sh\nexec /usr/bin/etcd "$@" --backend-batch-limit=10000\n')
        etcd.chmod(0o755)
        self.set_flag(member, "--etcd", str(etcd))
        self.restart(member)
        self.await_members(member)

    def addresses(self):
        return self.flag("controller-0", "--store").split(",")

    status_name = "baton-store"

    def store_call(self, address, method, request=b"", timeout=5, name="baton-store"):
        """One call to a member, as a client of the store."""
        import grpc

        # A channel for each thread, since one that fails is closed.
        key = address, name, threading.get_ident()
        if key not in self.__dict__.setdefault("channels", {}):
            read = lambda name: open(f"{self.flag('controller-0', '--store-certs')}/{name}", "rb").read()
            self.channels[key] = grpc.secure_channel(
                address,
                grpc.ssl_channel_credentials(read("ca.crt"), read("tls.key"), read("tls.crt")),
                [
                    ("grpc.ssl_target_name_override", name),
                    ("grpc.enable_http_proxy", 0),
                    ("grpc.use_local_subchannel_pool", 1),
                    ("grpc.max_receive_message_length", -1),
                ],
            )
        try:
            return self.channels[key].unary_unary("/etcdserverpb." + method)(request, timeout=timeout)
        except grpc.RpcError:
            self.channels.pop(key).close()
            return None

    def status(self, member):
        """Nothing unless the member serves clients and knows a leader."""
        answer = self.store_call(
            self.addresses()[MEMBERS.index(member)], "Maintenance/Status", timeout=1, name=self.status_name
        )
        fields = unpb(answer) if answer else {}
        if not fields.get(4):
            return None
        header = unpb(fields[1])
        return {
            "term": fields.get(6),
            "index": fields.get(5),
            "revision": header.get(3),
            "bytes": fields.get(3),
            "leads": header.get(2) == fields[4],
        }

    def await_members(self, *members, seconds=40):
        assert wait(lambda: all(map(self.status, members or MEMBERS)), seconds), "the store does not serve"

    def confirmed_write(self, host, vm, slot, value, seconds=30):
        assert wait(
            lambda: self.guest(host + "/run", vm, f"write {slot} {value}") == "ok", seconds
        ), "no write is confirmed"


class Wire:
    """A network path to one address. `passes(connection, bytes, upstream)` may hold bytes back by blocking."""

    def __init__(self, target, passes=lambda connection, data, upstream: None):
        self.target, self.passes = target, passes
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = "127.0.0.1:%d" % self.listener.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        for connection in range(100000):
            near = self.listener.accept()[0]
            try:
                far = socket.create_connection(("127.0.0.1", int(self.target.rsplit(":", 1)[1])))
            except OSError:
                near.close()
                continue
            for end in (near, far):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for args in ((connection, near, far, True), (connection, far, near, False)):
                threading.Thread(target=self.carry, args=args, daemon=True).start()

    def carry(self, connection, source, sink, upstream):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.passes(connection, data, upstream)
                with contextlib.suppress(OSError):
                    sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_WR)
