"""The command line of scripts/workload."""

import argparse
import gc
import os
import shutil
import subprocess
import sys
from pathlib import Path

from . import REPOSITORY, CannotRun, plain_tcp
from .load import load
from .plan import Plan


def _arguments():
    parser = argparse.ArgumentParser(
        prog="scripts/workload",
        description="Runs a workload (workloads/README.md) on real processes and checks every promise.",
        epilog="Exit status: 0 all held; 1 a promise or expectation did not; 2 the file is invalid or cannot run here.",
    )
    parser.add_argument("file", type=Path)
    parser.add_argument("--out", type=Path, required=True, help="where summary.json, history.jsonl and logs/ go")
    parser.add_argument("--seed", type=int, help="instead of the file's")
    parser.add_argument(
        "--set",
        action="extend",
        nargs="+",
        default=[],
        metavar="KEY=VALUE",
        help="changes a key, such as network.queue_ms=50, vms.0.count=20 or hosts.old.link_mbit=100",
    )
    parser.add_argument(
        "--plain-tcp",
        choices=plain_tcp.ALGORITHMS,
        help="instead of running Baton, only copy the drain's bytes, with this congestion control",
    )
    parser.add_argument(
        "--virsh",
        metavar="AT_ONCE,CHANNELS,DOWNTIME_MS[,ZSTD_LEVEL]",
        help="instead of running Baton, drain the real guests with virsh migrate --live, so many from each source",
    )
    split = parser.add_argument_group("on several machines (workloads/README.md)")
    step = split.add_mutually_exclusive_group()
    step.add_argument("--make-certs", action="store_true", help="only write every node's certificate into --out")
    step.add_argument("--share", type=int, metavar="N", help="run the share of machine N of --machines")
    step.add_argument("--merge", type=Path, nargs="+", metavar="DIR", help="judge the shares' --out folders")
    split.add_argument("--machines", type=lambda text: text.split(","), default=[], metavar="ADDRESS,...")
    split.add_argument("--certs", type=Path, metavar="DIR", help="what --make-certs wrote")
    split.add_argument("--data", type=Path, metavar="DIR", help="this share's disks, if it is to survive a restart")
    split.add_argument("--storage", type=Path, metavar="DIR", help="a folder that every share with hosts has mounted")
    split.add_argument("--site", help="of this share's hosts")
    split.add_argument("--faults", type=Path, metavar="FILE", help="for --merge: what was done to the machines")
    split.add_argument("--clock-error-ms", type=float, default=50, help="for --merge: how far clocks may differ")
    split.add_argument(
        "--clocks-ahead-ms",
        type=lambda text: [float(each) for each in text.split(",")],
        default=[],
        metavar="MS,...",
        help="for --merge: how far ahead each machine's clock was measured to be, in the order of their shares",
    )
    return parser.parse_args()


def _programs():
    if directory := os.environ.get("BATON_BIN"):
        return Path(directory).resolve()
    if subprocess.run([REPOSITORY / "scripts/build"]).returncode != 0:
        raise CannotRun("scripts/build failed; its messages are above")
    return REPOSITORY / "build/bin"


def _clear(out):
    """An earlier run's results must never be taken for this one's."""
    try:
        shutil.rmtree(out / "logs", ignore_errors=True)
        (out / "logs").mkdir(parents=True)
        for name in ("summary.json", "history.jsonl"):
            (out / name).unlink(missing_ok=True)
    except OSError as error:
        raise CannotRun(f"--out: {error}") from error


def main():
    arguments = _arguments()
    plan = Plan(load(arguments.file, arguments.seed, arguments.set))
    gc.freeze()  # A collection that walked a million VMs would hold up a fault, or the sight of a drain's end.
    # The runner starts programs while gRPC's threads run, and none of them uses its gRPC.
    os.environ["GRPC_ENABLE_FORK_SUPPORT"] = "0"
    if plan.real_guests and (arguments.share is not None or arguments.merge):
        raise CannotRun("real guests run on one machine only, which has their network")
    if arguments.make_certs or arguments.share is not None:
        programs = _programs()
        from .split import share  # As below.

        if arguments.make_certs:
            return share.make_certificates(plan, programs, arguments.out)
        return share.launch(plan, programs, arguments)
    _clear(arguments.out)
    programs = _programs()
    if plan.workload.fence_after_s and plan.real_hosts and "BATON_BIN" not in os.environ:
        subprocess.run([REPOSITORY / "scripts/install", "fencing"])  # If it fails, the run says what is missing.
    if arguments.plain_tcp:
        return plain_tcp.launch(plan, arguments.plain_tcp, programs, arguments.out.resolve())
    # Only now: importing these needs protoc, which the build installs.
    from .launch import launch
    from .split.merge import merge
    from .virsh import drain as virsh

    if arguments.virsh:
        return virsh.launch(plan, virsh.tuning(arguments.virsh), programs, arguments.out.resolve())
    return merge(plan, programs, arguments) if arguments.merge else launch(plan, programs, arguments.out.resolve())


if __name__ == "__main__":
    try:
        sys.exit(main())
    except CannotRun as error:
        print(error, file=sys.stderr)
        sys.exit(2)
    except KeyboardInterrupt:
        sys.exit(130)
