"""Adds `expected` to some events: the digest of a VM that took the same steps and inputs and never moved."""

import base64
import collections
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from .machine import linux
from .specs import vm_spec


def add_expected(plan, events, programs):
    asked = [question for question in questions(events) if not plan.vms[question[0]["vm"]].is_real_guest]
    if not asked:
        return
    largest = max(vm.memory_bytes + vm.nonzero_bytes for vm in plan.real_vms)
    workers = max(1, min(os.cpu_count(), linux.available_memory() // largest, len(asked)))

    def answer(share):
        lines = [_line(plan, event, inputs) for event, inputs in share]
        result = subprocess.run([programs / "baton-reference"], input="".join(lines), text=True, stdout=subprocess.PIPE)
        for (event, _), digest in zip(share, result.stdout.split()):
            event["expected"] = digest

    with ThreadPoolExecutor(workers) as pool:
        list(pool.map(answer, [asked[i::workers] for i in range(workers)]))


def questions(events):
    """Each event to check, with the inputs that its VM had taken. A recovery forgets those that were not durable."""
    inputs = collections.defaultdict(list)
    stopped_at = {}
    for event in events:
        match event["ev"]:
            case "input":
                inputs[event["vm"]][event["sequence"] - 1 :] = [event["input"]]
            case "stop":
                stopped_at[event["vm"]] = event["step"]
            case "run":
                del inputs[event["vm"]][event["sequence"] :]
                stopped_step = stopped_at.pop(event["vm"], None)
                caught_up = event["from"] == "resume" and event["step"] != stopped_step
                if caught_up or event["from"] in ("checkpoint", "replay"):
                    yield event, list(inputs[event["vm"]])
            case "audit":
                yield event, inputs[event["vm"]][: event["sequence"]]


def _line(plan, event, inputs):
    spec = vm_spec(plan.vms[event["vm"]], plan.workload.seed).SerializeToString()
    return json.dumps({"spec": base64.b64encode(spec).decode(), "step": event["step"], "inputs": inputs}) + "\n"
