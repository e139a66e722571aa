"""The things that are measured. Each runs a case once, and returns figures shaped like summary.json."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from workload import REPOSITORY, plain_tcp
from workload.machine import instruments

from .cases import ONE_VM, ROLLOUTS, VIRSH_TUNINGS

WORK = REPOSITORY / "build" / "bench"
THIS_TREE = "Baton"
OTHER_COMMIT = "Baseline"
QEMU = "QEMU"
WAVES = "Script of waves"
PLAIN_TCP = {"cubic": "Cubic", "bbr": "BBR"}


def _output(*command, **options):
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, **options).stdout.strip()


def _git(*arguments):
    return _output("git", "-C", REPOSITORY, *arguments, check=True)


def _built(tree):
    subprocess.run([tree / "scripts" / "build"], check=True)
    return tree / "build" / "bin"


def _private_copy(programs):
    """So that a build in the meantime does not change what is being measured."""
    WORK.mkdir(parents=True, exist_ok=True)
    copy = tempfile.TemporaryDirectory(prefix="programs-", dir=WORK)
    for program in programs.glob("baton*"):
        shutil.copy2(program, copy.name)
    return copy


def _run_workload(case, contender, seed, overrides, programs, *flags):
    """Leaves the workload file, the records and the logs in build/bench/runs."""
    out = WORK / "runs" / f"{case.name}-{contender.name}-{seed}"
    shutil.rmtree(out, ignore_errors=True)
    out.mkdir(parents=True)
    (out / "workload.toml").write_text(case.as_toml())
    command = ["taskset", "-c", ",".join(map(str, cores_for(case))), REPOSITORY / "scripts" / "workload"]
    command += [out / "workload.toml", "--seed", str(seed), "--out", out, *flags]
    for override in overrides:
        command += ["--set", override]
    status = subprocess.run(command, stdout=subprocess.DEVNULL, env=os.environ | {"BATON_BIN": programs}).returncode
    if status not in (0, 1) or not (out / "summary.json").exists():
        return {"ok": False, "violations": [f"scripts/workload exited {status} with no summary"]}
    summary = json.loads((out / "summary.json").read_text())
    return summary | {"violations": summary["violations"][:3]}


def cores_for(case):
    return sorted(os.sched_getaffinity(0))[: case.cores or None]


class Baton:
    """Any commit's programs, under this tree's runner, so that all are judged alike."""

    def __init__(self, name, version, programs):
        self.name = name
        self.version = version
        self._copy = _private_copy(programs)
        self.programs = Path(self._copy.name)

    @classmethod
    def this_tree(cls):
        if programs := os.environ.get("BATON_BIN"):
            return cls(THIS_TREE, "unknown", Path(programs))
        if not (REPOSITORY / ".git").exists():
            return cls(THIS_TREE, "unknown", _built(REPOSITORY))
        changed = _git("status", "--porcelain", "--", "src", "simulation", "proto")
        return cls(THIS_TREE, _git("rev-parse", "--short", "HEAD") + ("+" if changed else ""), _built(REPOSITORY))

    @classmethod
    def at_commit(cls, revision):
        """Or at a folder that holds one's source or its programs. The folder's name then stands for the version."""
        if (folder := Path(revision).resolve()).is_dir():
            return cls(OTHER_COMMIT, folder.name, folder if (folder / "baton-host").exists() else _built(folder))
        commit = _git("rev-parse", "--short", f"{revision}^{{commit}}")
        tree = WORK / commit
        if not tree.exists():
            WORK.mkdir(parents=True, exist_ok=True)
            archive = WORK / f"{commit}.tar"
            _git("archive", "--output", archive, commit)
            shutil.unpack_archive(archive, tree)
            archive.unlink()
        return cls(OTHER_COMMIT, commit, _built(tree))

    def share_instruments(self, other):
        """Gives the other Baton this one's emulators, so that both meet the same network."""
        for name in (instruments.DELAY, instruments.STOCK_KERNEL):
            if (self.programs / name).exists():
                shutil.copy2(self.programs / name, other.programs)

    def can_run(self, _case):
        return True

    def run(self, case, seed, overrides):
        return _run_workload(case, self, seed, overrides, self.programs)


class PlainTcp:
    """Only the case's bytes, over the network that this tree's runner emulates."""

    def __init__(self, algorithm, this_tree):
        self.name = PLAIN_TCP[algorithm]
        self.version = f"Linux {os.uname().release}"
        self._algorithm = algorithm
        self._this_tree = this_tree

    def can_run(self, case):
        return not plain_tcp.obstacle(case.plan(), self._algorithm)

    def run(self, case, seed, overrides):
        return _run_workload(case, self, seed, overrides, self._this_tree.programs, "--plain-tcp", self._algorithm)


class Waves:
    """A script that drains as many hosts at a time as the rollout's window holds, with this tree's programs."""

    name = WAVES

    def __init__(self, this_tree):
        self.version = this_tree.version
        self._this_tree = this_tree

    def can_run(self, case):
        return case is ROLLOUTS[0]

    def run(self, case, seed, overrides):
        return _run_workload(case, self, seed, [*overrides, "actions.0.waves=true"], self._this_tree.programs)


class Virsh:
    """`virsh migrate --live`, with the same guests, clients and links."""

    def __init__(self, tuning, this_tree):
        self.name = f"virsh {tuning}"
        self._tuning = tuning
        self._this_tree = this_tree

    @property
    def version(self):
        return _output("virsh", "--version")

    def can_run(self, case):
        return self._tuning in VIRSH_TUNINGS.get(case.name, ())

    def run(self, case, seed, overrides):
        subprocess.run([REPOSITORY / "scripts" / "install", "qemu", "libvirt"], check=True)
        return _run_workload(case, self, seed, overrides, self._this_tree.programs, "--virsh", self._tuning)


class Qemu:
    """The work of one-vm.toml, with TLS and a 10 ms limit on the pause."""

    _GIB = 2

    def __init__(self, channels):
        self.name = f"{QEMU}, {channels} channels"
        self._channels = channels

    @property
    def version(self):
        return _output("qemu-system-x86_64", "--version").split()[3]

    def can_run(self, case):
        return case.workload == ONE_VM.workload

    def run(self, _case, _seed, _overrides):
        script = REPOSITORY / "tools" / "qemu" / "qemu_peer.py"
        printed = _output(sys.executable, script, "--tls", "--downtime-ms", "10", "--channels", str(self._channels))
        result = json.loads(printed or '{"status": "crashed"}')
        if result["status"] != "completed":
            return {"ok": False, "violations": [result["status"]]}
        migrating_cpu_s = result["cpu_s_source"] + result["cpu_s_dest"] + result["cpu_s_guest"]
        return {
            "ok": True,
            # Baton's time and CPU include starting the destination and allocating its memory, and so these do.
            "drain_s": (result["dest_startup_ms"] + result["total_ms"]) / 1000,
            "destination_start_s": result["dest_startup_ms"] / 1000,
            "pause_ms": {"max": result["downtime_ms"]},
            "cpu_s_per_gib": (result["cpu_s_dest_startup"] + migrating_cpu_s) / self._GIB,
            "destination_start_cpu_s_per_gib": result["cpu_s_dest_startup"] / self._GIB,
        }
