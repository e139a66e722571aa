"""Where a drain's time goes: `record SAMPLES COMMAND...` runs a workload, and `report SAMPLES OUT` gives the figures."""

import collections
import ipaddress
import json
import math
import subprocess
import sys
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

SAMPLE_S = 0.25
# drain-2000's, in bytes a second.
UPLINK, LINK = 100e6, 31.25e6


def read(path: str) -> str:
    try:
        return Path(path).read_text()
    except OSError:
        return ""


def interfaces(pid: str) -> dict[str, tuple[int, int]]:
    """Bytes received and sent in the process's network namespace."""
    rows = [line.replace(":", " ").split() for line in read(f"/proc/{pid}/net/dev").splitlines()[2:]]
    return {row[0]: (int(row[1]), int(row[9])) for row in rows}


def record(samples: str, command: list[str]) -> int:
    runner = subprocess.Popen(command)
    agents: dict[str, str] = {}
    core = ""
    with open(samples, "w") as out:
        while runner.poll() is None:
            if len(agents) < 188 or not core:
                for pid in (path.name for path in Path("/proc").glob("[0-9]*")):
                    words = read(f"/proc/{pid}/cmdline").split("\0")
                    if words[0].endswith("baton-host") and "--run-dir" in words:
                        agents.setdefault(Path(words[words.index("--run-dir") + 1]).name, pid)
                    elif "workload" in words and "rack1" in interfaces(pid):
                        core = pid
            hosts = {
                name: [*map(int, read(f"/proc/{pid}/schedstat").split()[:2]), *interfaces(pid).get("eth0", ())]
                for name, pid in agents.items()
            }
            cpu = [int(ticks) for ticks in read("/proc/stat").split()[1:9]]
            disks = {row[2]: int(row[12]) for row in map(str.split, read("/proc/diskstats").splitlines())}
            sample = {"t": time.monotonic(), "cpu": cpu, "disks": disks, "hosts": hosts, "racks": interfaces(core)}
            print(json.dumps(sample), file=out)
            time.sleep(SAMPLE_S)
    return runner.returncode


def ranks(values: Iterable[float], shares: tuple[float, ...] = (0.5, 0.9, 1)) -> list[float]:
    ordered = sorted(values)
    return [round(ordered[math.ceil(share * len(ordered)) - 1], 4) for share in shares]


def report(samples: str, folder: Path) -> None:
    events = [json.loads(line) for line in open(folder / "history.jsonl")]
    asked = next(event["t"] for event in events if event["ev"] == "drain")
    sizes = {event["vm"]: event for event in events if event["ev"] == "size"}
    endpoints = {event["node"]: event["endpoint"] for event in events if event["ev"] == "usage"}
    rack = {host: int(ipaddress.ip_address(at.split(":")[0])) >> 12 & 0xFFF for host, at in endpoints.items()}
    steps: dict[str, dict[str, float]] = collections.defaultdict(dict)
    for event in events:
        if event["ev"] == "attempt" and event["role"] == "source":
            steps[event["vm"]][event["phase"]] = event["t"] - asked
        elif event["ev"] == "run" and event["t"] > asked:
            steps[event["vm"]]["run"] = event["t"] - asked
    vms, mib = collections.defaultdict(list), collections.Counter[str]()
    for vm, size in sizes.items():
        vms[size["host"]].append(vm)
        mib[size["host"]] += size["nonzero_bytes"] >> 20
    order = ["setup", "precopy", "paused", "handover", "run"]
    done = {}
    for before, step in zip(["", *order], order):
        done = {host: max(steps[vm][step] for vm in its) for host, its in vms.items()}
        waits = (each[step] - each.get(before, 0) for each in steps.values())
        print(step, "hosts", ranks(done.values()), "one VM since the step before", ranks(waits, (0.5, 0.99)))
    taken = [json.loads(line) for line in open(samples)]

    def at(seconds: float) -> Any:
        return min(taken, key=lambda sample: abs(sample["t"] - asked - seconds))

    ninety, last = ranks(done.values())[1:]
    for start, end in ((0, ninety), (0, 2), (2, ninety), (ninety, last)):
        a, b = at(start), at(end)
        span = (b["t"] - a["t"]) or math.inf
        ticks = [y - x for x, y in zip(a["cpu"], b["cpu"])]
        print(start, "to", end, "user nice system idle iowait irq softirq steal", [round(t / (sum(ticks) or 1), 3) for t in ticks])
        print("  disks", {name: round((ms - a["disks"][name]) / 1e3 / span, 3) for name, ms in b["disks"].items() if ms})
        for group in ("old", "new"):
            rows = [(a["hosts"][name], row) for name, row in b["hosts"].items() if name.startswith(group)]
            used = [sum(y[i] - x[i] for x, y in rows) / len(rows) / span for i in range(4)]
            shares = [round(each / whole, 3) for each, whole in zip(used, (1e9, 1e9, LINK, LINK))]
            print(" ", group, "agent running, waiting for a core; link in, out", shares)
        for number in sorted({rack[host] for host in vms}):
            sent = b["racks"][f"rack{number}"][0] - a["racks"][f"rack{number}"][0]
            print("  uplink", number, round(sent / span / UPLINK, 3), end="")
        print()
    for number in sorted({rack[host] for host in vms}):
        its = [host for host in vms if rack[host] == number]
        print("rack", number, sum(mib[host] for host in its), "MiB; its hosts ended", ranks((done[host] for host in its), (0.1, 0.5, 1)))
    print("median host", ranks(mib.values()), "MiB; the last:")
    for host in sorted(done, key=done.__getitem__)[-8:]:
        vm = max(vms[host], key=lambda each: steps[each]["run"])
        print(" ", host, "rack", rack[host], mib[host], "MiB", round(done[host], 2), vm, "began", round(steps[vm]["setup"], 2))


if __name__ == "__main__":
    if sys.argv[1] == "record":
        sys.exit(record(sys.argv[2], sys.argv[3:]))
    report(sys.argv[2], Path(sys.argv[3]))
