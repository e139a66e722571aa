"""Runs a cluster under every kind of request and many faults, records what clients see, and checks the promises.

Exit status: 0 every rule held; 1 one broke; 2 it could not tell.
The seed fixes each actor's choices, but not how the actors interleave.
"""

import argparse
import os
import secrets
import sys
import traceback

from workload import REPOSITORY

from . import faults, guests, operators, real, verdict
from .cell import Cell
from .doctor import doctor
from .mixes import MIXES
from .run import Run
from .show import show
from .zone import Zone


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/record", description=__doc__)
    parser.add_argument("--out", help="where the record, the verdict and the logs go; build/records/SEED by default")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="a new one by default")
    parser.add_argument("--mix", choices=MIXES, default="all", help="what to dwell on")
    parser.add_argument("--seconds", type=float, default=80, help="of load and faults, in all")
    parser.add_argument("--storm", type=float, default=40, help="its seconds; all must settle after each")
    parser.add_argument("--faults", type=int, default=2, help="how many may be in force at once")
    parser.add_argument("--real", type=int, default=3, help="how many real guests, from 0 to 3")
    parser.add_argument("--operators", type=int, default=3)
    kinds = [*faults.WEIGHTS, *operators.WEIGHTS, "fence", "power", "rollouts", "reboot", "pool", "restore"]
    parser.add_argument("--without", nargs="*", default=[], choices=kinds, help="faults and requests to leave out")
    parser.add_argument("--recheck", action="store_true", help="only judge the record that is in --out")
    parser.add_argument("--promises", action="store_true", help="only list the promises that have a rule")
    parser.add_argument("--show", nargs="+", help="FROM TO NAME...: only print what the record in --out has of those")
    parser.add_argument("--doctor", nargs="+", metavar="DIR", help="only show that each rule fails on a false record")
    parser.add_argument("--only", nargs="*", default=[], help="with --doctor: these rules, or those of these files")
    parser.add_argument("--cell", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.doctor:
        return doctor(options.doctor, options.only)
    if options.promises:
        verdict.list_promises()
        return 0
    options.out = os.path.abspath(options.out or REPOSITORY / f"build/records/{options.seed}")
    if options.show:
        show(options.out, float(options.show[0]), float(options.show[1]), options.show[2:])
        return 0
    if not options.recheck:
        assert os.getpid() < 100 and len(open("/proc/net/dev").readlines()) < 12, "run it through scripts/record"
        mix = MIXES[options.mix]
        del real.NAMES[options.real :]
        guests.HOT[:0] = real.NAMES[: mix.busy_real_guest]
        if options.cell:
            return 0 if Cell(options, mix).record() else 2
        print(f"Seed {options.seed}, mix {options.mix}, recording to {options.out}", flush=True)
        if not (Zone(options, mix).record() if mix.cells else Run(options, mix).record()):
            return 2
    return verdict.report(options.out)


try:
    status = main()
except Exception:
    traceback.print_exc()
    status = 2
sys.stdout.flush()
os._exit(status)
