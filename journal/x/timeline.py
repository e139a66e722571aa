"""Prints when each attempt of a run reached each phase, in hundredths of a second, a source to a line."""
import collections, json, sys
events = [json.loads(line) for line in open(sys.argv[1] + "/history.jsonl")]
zero = next(e["t"] for e in events if e["ev"] == "drain")
hosts = collections.defaultdict(lambda: collections.defaultdict(list))
for e in events:
    if e["ev"] in ("attempt", "attempt_over") and e.get("role") == "source":
        steps = hosts[e["host"]][e["attempt"][0] + e["attempt"][-4:] + ">" + e["peer"][-1]]
        if e.get("phase") != "handover":
            steps.append(e.get("phase", "end")[:2] + str(round(100 * (e["t"] - zero))))
        if e["ev"] == "attempt_over": steps.append(f"={e['sent_bytes'] >> 20}")
for host, attempts in sorted(hosts.items()):
    print(host, "; ".join(name[0] + name[-2:] + " " + "".join(steps) for name, steps in attempts.items()))
