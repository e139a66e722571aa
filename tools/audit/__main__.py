"""The command line of scripts/audit."""

import argparse
import json
import os
import random
import shutil
import sys
import tempfile
from pathlib import Path

from workload import CannotRun, history

from . import figures, rig, rules, scenario
from .record import Record

_SHOWN_PER_RULE = 5


def _arguments():
    parser = argparse.ArgumentParser(
        prog="scripts/audit",
        description="Records what clients send and get back while a real cluster fails, and checks every promise.",
        epilog="Exit status: 0 all held; 1 a promise did not; 2 it cannot run here.",
    )
    parser.add_argument("--seed", type=int, default=random.randrange(10**9), help="by default, a new one")
    parser.add_argument("--seconds", type=float, default=60, help="for how long faults strike")
    shape = parser.add_mutually_exclusive_group()
    shape.add_argument("--peak", type=int, default=0, metavar="N", help="drain N VMs at once, to and fro (needs root)")
    shape.add_argument("--lopsided", action="store_true", help="drain onto links that differ tenfold (needs root)")
    shape.add_argument("--contested", action="store_true", help="race for last slots and for names, and reuse those")
    shape.add_argument("--restores", action="store_true", help="empty the store, roll it back, and restore it")
    shape.add_argument("--capped", action="store_true", help="drain under caps, and count the bytes (needs root)")
    parser.add_argument("--tenants", action="store_true", help="add delay, jitter and tenants' TCP flows (needs root)")
    parser.add_argument("--out", type=Path, help="where record.jsonl, verdict.json and logs/ go")
    parser.add_argument("--recheck", action="store_true", help="only judge the record that is already in --out")
    return parser.parse_args()


def _scenario(arguments, privileged):
    if not privileged:
        if arguments.peak or arguments.lopsided or arguments.capped or arguments.tenants:
            raise CannotRun("--peak, --lopsided, --capped and --tenants need root, to cap the links")
        print("Not root, so there are no link caps, link faults or power losses")
    if arguments.capped and arguments.tenants:
        raise CannotRun("--capped counts all that a host sends, so it cannot be combined with --tenants")
    document = _shape(arguments, privileged)
    return scenario.with_tenants(document) if arguments.tenants else document


def _shape(arguments, privileged):
    if arguments.restores:
        return scenario.restores(arguments.seed, privileged)
    if arguments.capped:
        return scenario.capped(arguments.seed)
    if arguments.contested:
        return scenario.contested(arguments.seed, privileged)
    if arguments.peak:
        return scenario.peak(arguments.seed, arguments.peak)
    return scenario.lopsided(arguments.seed) if arguments.lopsided else scenario.draw(arguments.seed, privileged)


def _judge(out):
    record = Record(history.read(out / "record.jsonl"))
    verdict = rules.judge(record)
    print(", ".join(f"{what}: {figure}" for what, figure in figures.of(record).items()))
    (out / "verdict.json").write_text(json.dumps(verdict, indent=2))
    for name, result in verdict.items():
        print(f"{name:32} {result['checked']:7} checked {len(result['violations']):5} broken")
        for violation in result["violations"][:_SHOWN_PER_RULE]:
            print(f"    {violation}")
    return int(any(result["violations"] for result in verdict.values()))


def main():
    arguments = _arguments()
    out = (arguments.out or Path(tempfile.mkdtemp(prefix="baton-audit-"))).resolve()
    if not arguments.recheck:
        print(f"Seed {arguments.seed}; the record and the logs go to {out}")
        shutil.rmtree(out / "logs", ignore_errors=True)
        (out / "logs").mkdir(parents=True)
        privileged = os.geteuid() == 0
        document = _scenario(arguments, privileged)
        if status := rig.run(document, arguments.seconds, Path(os.environ["BATON_BIN"]).resolve(), out, privileged):
            return status
    return _judge(out)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except CannotRun as error:
        print(error, file=sys.stderr)
        sys.exit(2)
