"""A script does `baton vm delete db; baton vm create db`. One of two controllers cannot hear the store for under 3 s, so the
command line gives up on it and repeats the deletion at the other. It exits with 3: there is no such VM. The VM is then
created, and confirms a write. Now the first controller carries out the first try, which its caller hung up on long ago,
and deletes the new VM with its journal. No operator deleted that VM (promise 7), and the confirmed write is lost
(promise 6). With --control the store is heard again before the command gives up."""

import contextlib
import socket
import sys
import threading
import time
import urllib.request

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


class Relay:
    """Passes connections on to an address, and holds their bytes while `open` is clear."""

    def __init__(self, address):
        host, port = address.rsplit(":", 1)
        self.to, self.listener, self.open = (host, int(port)), socket.create_server(("127.0.0.1", 0)), threading.Event()
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.open.set()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with contextlib.suppress(OSError):
            for _ in range(1000):
                ends = self.listener.accept()[0], socket.create_connection(self.to)
                for pair in (ends, ends[::-1]):
                    pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=self.copy, args=pair, daemon=True).start()

    def copy(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.open.wait()
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)


def main():
    with Site("--hosts", 2, "--controller-count", 2) as c:

        def serves_hosts(name):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return (
                "\nbaton_controller_sessions 2"
                in opener.open(f"http://{c.flag(name, '--metrics')}/metrics").read().decode()
            )

        names = ["controller-0", "controller-1"]
        assert wait(lambda: any(map(serves_hosts, names)), 30)
        slow, sound = sorted(names, key=serves_hosts)
        relay = Relay(c.flag(slow, "--store"))
        c.set_flag(slow, "--store", relay.address)
        c.restart(slow)
        at = lambda *order: (
            "--controllers",
            ",".join(c.flag(each, "--listen") for each in order),
            "--certs",
            c.dir + "/certs/operator-local",
        )

        confirmed = 0
        for vm in ("db", "db2", "db3"):  # The new VM has under a second to boot, which a busy machine can miss.
            assert wait(lambda: c.run("vm", "list", *at(slow), check=False).returncode == 0, 30)
            time.sleep(3)
            relay.open.clear()
            c.run("vm", "create", "unrelated-" + vm, *SMALL, *at(sound))
            threading.Timer(1 if "--control" in sys.argv else 2.75, relay.open.set).start()
            # With --etag it makes no read first, so that it is the write which the slow controller holds.
            deleted = c.run("vm", "delete", vm, "--etag", "none", *at(slow, sound), check=False)
            print(f"$ baton vm delete {vm}   -> exit {deleted.returncode}", deleted.stderr.strip())
            assert deleted.returncode in (3, 5)  # Even an unknown outcome gives no right to delete a later VM.
            created = c.run("vm", "create", vm, "--on", "host-0", *SMALL, *at(sound), check=False)
            written = c.guest("host-0/run", vm, "write 1 111")
            print(f"$ baton vm create {vm}   -> exit {created.returncode}; a write to it: {written}")
            time.sleep(6)
            if written == "ok" and not wait(lambda: c.serves(vm, 1, 111), 5):
                c.say("vm", "show", vm)
                c.say("audit")
                return True
            confirmed += written == "ok"
        assert confirmed, "no VM booted in time"
        return False


finish(main)
