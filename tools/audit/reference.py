"""Adds `expected` to every `run` and `hash`: the digest of a VM that took the same inputs and never moved."""

import base64
import collections
import json
import subprocess

from google.protobuf.json_format import ParseDict
from workload.messages import spec_pb


def add_expected(events, programs):
    specs = {}
    inputs = collections.defaultdict(list)
    asked, lines = [], []
    for event in events:
        if event["ev"] == "call" and event["method"] == "CreateVm":
            spec = ParseDict(event["request"]["spec"], spec_pb.VmSpec())
            specs[event["request"]["name"]] = base64.b64encode(spec.SerializeToString()).decode()
    for event in events:
        if event["ev"] == "input":
            inputs[event["vm"]][event["sequence"] - 1 :] = [event["input"]]
        elif event["ev"] in ("run", "hash") and event["vm"] in specs:
            taken = inputs[event["vm"]][: event["sequence"]]
            lines.append(json.dumps({"spec": specs[event["vm"]], "step": event["step"], "inputs": taken}) + "\n")
            asked.append(event)
    done = subprocess.run([programs / "baton-reference"], input="".join(lines), text=True, stdout=subprocess.PIPE)
    for event, digest in zip(asked, done.stdout.split()):
        event["expected"] = digest
