"""What the incident scripts share."""

import contextlib
import glob
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback

from workload.grpc_errno import read_clock_rate_early

read_clock_rate_early()
# The end of each program's log, kept until it is known whether the script has passed.
_log_ends = []


class Cluster:
    """A cluster from `baton up` in a fresh directory. Every process is started by `baton up` and ended by `baton down`."""

    def __init__(self, *shape):
        self.top = tempfile.mkdtemp(prefix="baton-adv-")
        self.dir, self.shape, self.undo = self.top + "/c", shape, []

    def __enter__(self):
        try:
            self.run("up", *self.shape, timeout=120)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for log in sorted(glob.glob(self.dir + "/*/log")):
            if os.path.isfile(log):
                _log_ends.extend([f"--- {log}\n", *open(log, errors="replace").readlines()[-15:]])
        self.run("down", "--keep", check=False, timeout=90)
        for step in reversed(self.undo):
            step()
        self.run("down", check=False, timeout=90)
        shutil.rmtree(self.top, ignore_errors=True)

    def run(self, *args, check=True, timeout=60):
        done = subprocess.run(
            ["baton", *map(str, args)],
            env={**os.environ, "BATON_DIR": self.dir},
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        if check and done.returncode:
            raise RuntimeError(f"baton {args}: {done.returncode} {done.stdout} {done.stderr}")
        return done

    def say(self, *args):
        try:
            done = self.run(*args, check=False, timeout=25)
        except subprocess.TimeoutExpired:
            return print(f"$ baton {' '.join(map(str, args))}   -> still waiting after 25 s")
        print(
            f"$ baton {' '.join(map(str, args))}   -> exit {done.returncode}\n{(done.stdout + done.stderr).rstrip()[:900]}"
        )
        return done

    def json(self, *args):
        return json.loads(self.run(*args, "--json").stdout)

    def run_of(self, host):
        """The flag with which a fence names that host's present run."""
        return "--run", self.json("host", "show", host)["run"]

    def etag_of(self, vm):
        """The flag with which a command names the VM as it is now."""
        return "--etag", self.json("vm", "show", vm)["etag"]

    def state(self):
        return json.load(open(self.dir + "/cluster.json"))

    def program(self, name):
        return next(p for p in self.state()["programs"] if p["name"] == name)

    def flag(self, name, flag):
        command = self.program(name)["command"]
        return command[command.index(flag) + 1]

    def set_flag(self, name, flag, value):
        state = self.state()
        command = next(p for p in state["programs"] if p["name"] == name)["command"]
        if flag in command:
            command[command.index(flag) + 1] = value
        else:
            command += [flag, value]
        json.dump(state, open(self.dir + "/cluster.json", "w"))

    def owns(self, pid):
        """The id of a process that has ended soon passes to another, which may be another test's."""
        with contextlib.suppress(OSError):
            if self.top.encode() in open(f"/proc/{pid}/cmdline", "rb").read():
                return True
            return os.readlink(f"/proc/{pid}/cwd").startswith(self.top)
        return False

    def stop(self, name):
        pid = self.program(name)["pid"]
        if self.owns(pid):
            os.kill(pid, signal.SIGTERM)
            wait(lambda: has_ended(pid), 10)

    def lose_controller(self, name):
        """It is stopped, and will start with an empty state directory."""
        self.stop(name)
        shutil.rmtree(f"{self.dir}/{name}/state", ignore_errors=True)

    def small_disk(self, path, size):
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "adv", path], check=True)
        self.undo.append(lambda: subprocess.run(["umount", path]))

    def try_up(self, seconds):
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.run("up", check=False, timeout=seconds)

    def log(self, name, word):
        return [line.strip() for line in open(f"{self.dir}/{name}/log", errors="replace") if word in line]

    def pids(self, program):
        found = {}
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                if (
                    os.readlink(f"/proc/{pid}/cwd").startswith(self.top)
                    and open(f"/proc/{pid}/comm").read().strip() == program
                ):
                    found[int(pid)] = int(open(f"/proc/{pid}/stat").read().rpartition(")")[2].split()[1])
        # For a moment as it starts, a child has its parent's name.
        return [pid for pid, parent in found.items() if parent not in found]

    def guest(self, run_dir, vm, request, timeout=3):
        try:
            with socket.socket(socket.AF_UNIX) as s:
                s.settimeout(timeout)
                s.connect(os.path.join(self.dir, run_dir, vm, "guest.sock"))
                s.sendall(request.encode() + b"\n")
                return s.recv(4096).decode().strip()
        except OSError as error:
            return f"NO ANSWER ({type(error).__name__})"

    def channel(self, certs, controller=0):
        import grpc

        read = lambda name: open(os.path.join(self.dir, "certs", certs, name), "rb").read()
        return grpc.secure_channel(
            self.state()["controllers"][controller],
            grpc.ssl_channel_credentials(read("ca.crt"), read("tls.key"), read("tls.crt")),
            [
                ("grpc.ssl_target_name_override", "baton-controller"),
                ("grpc.enable_http_proxy", 0),
                ("grpc.use_local_subchannel_pool", 1),
                ("grpc.max_receive_message_length", -1),
            ],
        )


def alive(pid):
    try:
        return open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()[0] != "Z"
    except OSError:
        return False


def has_ended(pid):
    """Its main thread can be a zombie while the others still hold its ports."""
    try:
        return not alive(pid) and len(os.listdir(f"/proc/{pid}/task")) <= 1
    except OSError:
        return True


def wait(condition, seconds):
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    return result


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def pb(**fields):
    """Encodes a protobuf message: pb(f1="text", f2=7)."""
    out = b""
    for name, value in fields.items():
        number, value = int(name[1:]), value.encode() if isinstance(value, str) else value
        out += (
            varint(number << 3) + varint(value)
            if isinstance(value, int)
            else varint(number << 3 | 2) + varint(len(value)) + value
        )
    return out


def unpb(data):
    fields, at = {}, 0

    def number():
        nonlocal at
        value = shift = 0
        while True:
            byte, at = data[at], at + 1
            value, shift = value | (byte & 127) << shift, shift + 7
            if byte < 128:
                return value

    while at < len(data):
        tag = number()
        if tag & 7 == 0:
            fields[tag >> 3] = number()
        else:
            size = number() if tag & 7 == 2 else 8 if tag & 7 == 1 else 4
            fields[tag >> 3], at = data[at : at + size], at + size
    return fields


def finish(main):
    """Exits 1 if the bug shows, 0 if it does not, and 2 if the script could not tell. Its last line says which."""
    sys.stdout.reconfigure(line_buffering=True)
    try:
        code, verdict = (1, "BUG SHOWS") if main() else (0, "no bug")
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc(file=sys.stdout)
        frames = traceback.extract_tb(error.__traceback__)
        step = next((frame for frame in reversed(frames) if frame.filename.endswith(sys.argv[0])), frames[-1])
        code, verdict = 2, f"COULD NOT TELL: {error!r:.400} at line {step.lineno}: {step.line}"
    if code:
        print(*_log_ends, "--- /proc/loadavg\n", open("/proc/loadavg").read(), sep="", file=sys.stderr, flush=True)
    print(verdict)
    os._exit(code)
