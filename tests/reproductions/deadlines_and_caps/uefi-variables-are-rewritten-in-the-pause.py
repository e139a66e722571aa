"""A UEFI guest's pause overruns its budget by a write and a sync that nothing predicts.

Promise 5 bounds the pause. Before it starts the vCPUs, the destination's QEMU writes the whole file of UEFI's variables again, and syncs it. That comes
after the grant, so the pause cannot be undone. Here that file's syncs take 4 s from before the migration begins, and the budget is 2 s. With --control
they take no time. The guest's silence is timed on its console."""

import shutil
import subprocess
import threading
import time

from rig.cluster import finish
from rig.qemu_guests import CONTROL, cluster_with_images
from support.cluster import eventually
from support.faulty_file import FaultyFile
from support.real_guests import qemu_img

BUDGET_S, SYNC_S = 2, 4


def boot_once(images):
    """A first boot makes thousands of syncs, which would take minutes through FUSE."""
    command = "qemu-system-x86_64 -nodefaults -display none -machine q35 -serial stdio".split()
    for name in ("ovmf.fd,readonly=on", "db.vars,cache=unsafe"):
        command += ["-drive", f"if=pflash,format=raw,file={images}/{name}"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as qemu:
        assert any(b"UEFI Interactive Shell" in line for line in qemu.stdout)
        qemu.terminate()


def main():
    with cluster_with_images("--hosts", 2) as (cluster, images):
        shutil.copy("/usr/share/OVMF/OVMF_CODE_4M.fd", images / "ovmf.fd")
        shutil.copy("/usr/share/OVMF/OVMF_VARS_4M.fd", images / "db.vars")
        boot_once(images)
        with FaultyFile(images / "db.vars") as variables:
            qemu_img("create", images / "empty.raw", "8M")
            cluster.run(
                "vm",
                "create",
                "db",
                "--disk",
                "empty.raw",
                "--uefi",
                "ovmf.fd,vars=db.vars",
                "--memory",
                "128MiB",
                "--on",
                "host-0",
            )
            logs = [cluster.dir / host / "run/db/console.log" for host in ("host-0", "host-1")]
            # With nothing to boot, the firmware starts its shell, which then prints memory for minutes.
            for text, keys in ((b"startup.nsh", "\r"), (b"Shell>", "dmem 100000 4000000\r"), (b"00100100:", "")):
                eventually(lambda: logs[0].exists() and text in logs[0].read_bytes(), text)
                if keys:
                    cluster.run("vm", "console", "db", input=keys)
            heard, over = [[], []], threading.Event()

            def listen():
                counts = [0, 0]
                while not over.wait(0.01):
                    for at, log in enumerate(logs):
                        try:
                            count = log.stat().st_size
                        except FileNotFoundError:
                            continue
                        if count and count != counts[at]:
                            heard[at].append(time.monotonic())
                        counts[at] = count

            threading.Thread(target=listen, daemon=True).start()
            variables.flush_s = 0 if CONTROL else SYNC_S
            name = cluster.json("migrate", "db", "--pause-budget", f"{BUDGET_S}s", "--deadline", "1m", "--no-wait")[
                "name"
            ]
            state = cluster.await_state("migration", name, "COMPLETED", "FAILED")["state"]
            time.sleep(SYNC_S + 3)
            over.set()
            variables.flush_s = 0
            times = sorted(heard[0] + heard[1])
            silence = max(later - earlier for earlier, later in zip(times, times[1:]))
            print(cluster.run("migration", "show", name).stdout, f"{state}; the guest was silent for {silence:.2f} s")
            cluster.run("vm", "stop", "db", "--force")
            return silence > BUDGET_S + 1


finish(main)
