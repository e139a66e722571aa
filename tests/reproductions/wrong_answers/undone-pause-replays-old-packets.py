"""After a pause that is undone, a real guest is sent every packet twice, the second time seconds later.

Trigger: a device regrows as the guest is first paused, so that pause is undone, and the guest runs on at its source
for some seconds before it moves. There is no fault.

What happens: the source goes on recording the guest's frames after it has resumed. Once the guest has moved, all of
them are sent to it again, though it took and answered them long ago. A client that sends numbered datagrams (here,
ICMP echo requests) sees each carried out a second time, after newer ones.

What should: only the frames that came during the last pause are sent again (docs/real-guests.md, "The network").

With --control the device does not regrow.
"""

import contextlib
import socket
import struct
import threading
import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, PATIENT, cluster_with_images
from support.api import Api
from support.real_guests import BOOT, Guest, own_network

# A request that was answered just as the pause began may fairly be repeated.
LONG_AGO_S = 1.5


def echo_request(number):
    total = 0x0800 + 0x4242 + number
    return struct.pack("!BBHHH", 8, 0, ~((total & 0xFFFF) + (total >> 16)) & 0xFFFF, 0x4242, number)


def keep_asking(answers, done):
    """Sends each request once, and notes when each answer comes."""
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as client:
        client.settimeout(0.02)
        for number in range(2**16):
            if done.is_set():
                return
            client.sendto(echo_request(number), ("192.0.2.2", 0))
            time.sleep(0.005)
            with contextlib.suppress(TimeoutError):
                while True:
                    kind, _, _, ident, answered = struct.unpack("!BBHHH", client.recv(99)[20:28])
                    if (kind, ident) == (0, 0x4242):
                        answers.setdefault(answered, []).append(time.monotonic())


def shows():
    with own_network("br0", "192.0.2.1/24"), cluster_with_images("--bridge", "br0") as (cluster, _):
        regrowths = [] if CONTROL else [{"bytes": 65536, "on": "PAUSE", "chance": 1, "times": 1}]
        device = {"count": 1, "model": "a1", "initial_bytes": 65536, "state_bytes": 2**20, "can_regrow": True}
        device["behaviour"] = {"load_ms": 5000, "regrow": regrowths}
        qemu = {"kernel": "kernel", "initrd": "initrd", "nics": [{"bridge": "br0"}]}
        qemu["command_line"] = f"{BOOT} address=192.0.2.2/24"
        spec = {"memory_bytes": 2**27, "backend": "qemu", "qemu": qemu, "devices": [device]}
        Api(cluster).CreateVm(name="web", spec=spec)
        cluster.await_state("vm", "web", "RUNNING")
        Guest.existing(cluster, "web").stat()

        answers, done = {}, threading.Event()
        client = threading.Thread(target=keep_asking, args=[answers, done])
        client.start()
        try:
            name = cluster.json("migrate", "web", *PATIENT)["name"]
            time.sleep(3)
        finally:
            done.set()
            client.join()
        tally = cluster.json("migration", "show", name)["tally"]

    undone, pause_s = int(tally.get("pauses_undone", 0)), int(tally["pause_us"]) / 1e6
    assert len(answers) > 50 and (undone > 0) != CONTROL, (len(answers), tally)
    ages = [times[-1] - times[0] for times in answers.values() if len(times) > 1]
    old = [age for age in ages if age > pause_s + LONG_AGO_S]
    print(f"{undone} pauses undone; the last pause took {pause_s * 1000:.0f} ms.")
    print(f"Of {len(answers)} requests, {len(ages)} were carried out twice, up to {max(ages, default=0):.1f} s apart.")
    return len(old) >= 10


finish(shows)
