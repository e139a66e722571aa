"""The things that are measured. Each runs a case once, and returns figures shaped like summary.json."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

from workload import REPOSITORY

WORK = REPOSITORY / "build" / "bench"
THIS_TREE = "Baton"
OTHER_COMMIT = "Baseline"
QEMU = "QEMU"


def _output(*command, **options):
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, **options).stdout.strip()


def _git(*arguments):
    return _output("git", "-C", REPOSITORY, *arguments, check=True)


class Baton:
    def __init__(self, name, version, tree):
        self.name = name
        self.version = version
        self._tree = tree
        subprocess.run([tree / "scripts" / "build"], check=True)

    @classmethod
    def this_tree(cls):
        if not (REPOSITORY / ".git").exists():
            return cls(THIS_TREE, "unknown", REPOSITORY)
        changed = _git("status", "--porcelain", "--", "src", "proto")
        return cls(THIS_TREE, _git("rev-parse", "--short", "HEAD") + ("+" if changed else ""), REPOSITORY)

    @classmethod
    def at_commit(cls, revision):
        """Or at a folder that holds one, where there is no repository."""
        if (folder := Path(revision).resolve()).is_dir():
            return cls(OTHER_COMMIT, folder.name, folder)
        commit = _git("rev-parse", "--short", f"{revision}^{{commit}}")
        tree = WORK / commit
        if not tree.exists():
            WORK.mkdir(parents=True, exist_ok=True)
            archive = WORK / f"{commit}.tar"
            _git("archive", "--output", archive, commit)
            shutil.unpack_archive(archive, tree)
            archive.unlink()
        return cls(OTHER_COMMIT, commit, tree)

    def run(self, case, seed):
        out = WORK / "runs" / f"{case.name}-{self.name}-{seed}"
        shutil.rmtree(out, ignore_errors=True)
        command = [self._tree / "scripts" / "workload", *case.arguments(), "--seed", str(seed), "--out", out]
        status = subprocess.run(command, stdout=subprocess.DEVNULL).returncode
        if status not in (0, 1) or not (out / "summary.json").exists():
            return {"ok": False, "violations": [f"scripts/workload exited {status} with no summary"]}
        summary = json.loads((out / "summary.json").read_text())
        return summary | {"violations": summary["violations"][:3]}


class Qemu:
    """The work of one-vm.toml, with TLS and a 10 ms limit on the pause."""

    _GIB = 2

    def __init__(self, channels):
        self.name = f"{QEMU}, {channels} channels"
        self.version = _output("qemu-system-x86_64", "--version").split()[3]
        self._channels = channels

    def run(self, _case, _seed):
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
