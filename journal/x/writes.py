"""Times the small guest's 4 KiB writes under Baton and under plain QEMU, in turn: writes.py ROUNDS WRITES

Plain QEMU gets the machine, the processor and the disks from the command line of Baton's QEMU. Each round boots both anew."""
import collections, contextlib, io, json, os, re, shutil, socket, statistics, subprocess, sys, tempfile, time
from pathlib import Path
sys.path[:0] = ["tests", "tools"]
from support.cluster import Cluster, eventually
from support.real_guests import BOOT, Guest, qemu_img

rounds, writes = map(int, sys.argv[1:])
images = Path(tempfile.mkdtemp(dir="/var/tmp"))
shutil.copy("build/guest/kernel", images)
# BusyBox's dd cannot sync each write.
subprocess.run(f"""mkdir {images}/root; cd {images}/root; cp /bin/dd gdd; cp --parents $(ldd /bin/dd | grep -o '/[^ ]*') .
    cp {os.getcwd()}/build/guest/initrd ../initrd; truncate -s %512 ../initrd; find . | busybox cpio -o -H newc >> ../initrd 2>/dev/null""", shell=True, check=True)
for kind in ("raw", "qcow2"):
    qemu_img("create", "-f", kind, "-o", "preallocation=full", images / f"d.{kind}", "32M")
times = collections.defaultdict(lambda: collections.defaultdict(list))

def measure(who, path):
    console = socket.socket(socket.AF_UNIX); console.connect(str(path))
    def ask(command, patience=60):
        tag = time.monotonic_ns()
        console.settimeout(patience); console.sendall(f"\n{command}; echo {tag}:$?:\n".encode()); heard = ""
        while not (end := re.search(rf"{tag}:(\d+):", heard)):
            heard += console.recv(4096).decode(errors="replace")
        assert end[1] == "0", heard
        return heard
    def is_up():
        with contextlib.suppress(TimeoutError, AssertionError):
            return ask("true", 1)
    eventually(is_up, "a shell", 40); time.sleep(1)
    for kind, device in (("raw", "vda"), ("qcow2", "vdb")):
        dd = f"/gdd if=/dev/zero of=/dev/{device} bs=4k"
        ask(f"{dd} count={writes // 4} oflag=direct conv=fsync")
        for name, mode, flags in (("unsynced", "back", ""), ("synced", "back", ",dsync"), ("cache off", "through", "")):
            ask(f"echo write {mode} > /sys/block/{device}/cache_type && grep -q {mode} /sys/block/{device}/queue/write_cache")
            heard = ask(f"{dd} count={writes} oflag=direct{flags}")
            assert f"{writes}+0 records out" in heard, heard
            times[kind, name][who].append(round(float(re.search(r"copied, ([\d.]+) s", heard)[1]) / writes * 1e6))
            ask(f"{dd} count=1 conv=fsync")
    console.close()

def under_baton(cluster, name):
    guest = Guest(cluster, name, "--disk", "d.raw", "--disk", "d.qcow2"); guest.stat()
    words = Path(f"/proc/{guest.qemu_pids()[0]}/cmdline").read_text().split("\0")
    measure("baton", cluster.dir / "host-0/run" / name / "console.sock")
    if os.environ.get("SHOW"): print(words, file=sys.stderr)
    cluster.run("vm", "delete", name); eventually(lambda: not guest.qemu_pids(), "its end")
    return words

def under_qemu(words):
    command = ["qemu-system-x86_64", "-nodefaults", "-no-user-config", "-display", "none", "-kernel", images / "kernel", "-initrd", images / "initrd"]
    command += ["-serial", f"unix:{images}/console,server=on,wait=off"]
    for option, value in zip(words, words[1:]):
        if option == "-blockdev":
            disk = json.loads(value); disk["file"]["filename"] = str(images / f"d.{disk['driver']}")
            command += [option, json.dumps(disk)]
        elif option == "-machine":
            command += [] if "memory-backend" in value else [option, value]
        elif option in ("-accel", "-cpu", "-smp", "-m", "-append") or option == "-device" and "virtio-blk" in value:
            command += [option, value]
    if os.environ.get("SHOW"): print(command, file=sys.stderr)
    (images / "console").unlink(missing_ok=True)
    with subprocess.Popen(command) as qemu:
        try:
            eventually((images / "console").exists, "QEMU", 10); time.sleep(0.1)
            measure("plain", images / "console")
        finally:
            qemu.kill()

began = time.monotonic()
try:
    with contextlib.redirect_stdout(io.StringIO()), Cluster("--images", images, "--hosts", 1) as cluster:
        for number in range(rounds):
            under_qemu(under_baton(cluster, "db"))
            if number >= 2 and time.monotonic() - began > 150: break
finally:
    shutil.rmtree(images)
    for case, of in times.items():
        print(*case, dict(of), f"{statistics.median(of['baton']) / statistics.median(of['plain'] or [1]):.3f}")
