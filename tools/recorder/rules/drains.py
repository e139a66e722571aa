"""Rules on drains and cordons."""

from ..record import EVER, OVER, Record
from .common import Cases, control_is_sound, rule, said, who


@rule(38, 40)
def empty_means_empty(r: Record) -> Cases:
    for host, name, t0, t1 in r.cordons:
        safe = [v["t1"] for v in r.views["hosts"][host] if v.get("safe_to_reboot") and t0 <= v["t0"] and v["t1"] <= t1]
        for copy in r.on[host] if safe else []:
            yield not (min(safe) < copy["end0"] and copy["t1"] < t1), f"{who(copy)}, though safe from {min(safe):.2f}"
        done = [v["t1"] for v in r.views["drains"].get(name, []) if v["state"] == "FINISHED"]
        going = [v["t0"] for v in r.views["drains"].get(name, []) if v["state"] not in OVER]
        if done and t0 < max(going, default=0):
            for copy in r.on[host]:
                ran = any(min(done) < run["t0"] and run["t1"] < t1 for run in copy["runs"])
                yield not ran, f"{who(copy)} ran, though {name} was finished at {min(done):.2f}"


@rule(38, 44)
def a_drains_figures_agree(r: Record) -> Cases:
    for name, views in r.views["drains"].items():
        for view in views:
            finished = view["state"] == "FINISHED"
            yield (view.get("percent_done") == 100) == finished, f"its percentage: {view}"
            parts = sum(view.get(key, 0) for key in ("vms_moved", "vms_moving", "vms_blocked"))
            yield parts <= view.get("vms_total", 0), f"its counts: {view}"
            yield not finished or view.get("vms_moved") == view.get("vms_total"), f"its counts: {view}"


@rule(39, 42)
def cordons_and_pauses_keep_work_out(r: Record) -> Cases:
    for host, name, t0, t1 in r.cordons:
        for change in r.changes["CreateVm"]:
            if change["sure"] and t0 < change["t0"] and change["t1"] < t1:
                yield change["reply"].get("host") != host, f"{said(change)} went to {host}, under {name}"
        for m in r.migrations:
            if t0 + 0.1 < m["started"] and m["ended"] < t1 and m["state"] in ("COMPLETED", "RELOCATED"):
                yield m["destination"] != host, f"{m['name']} went to {host}, under {name}"
    for pause in [c for c in r.changes["PauseDrain"] if c["sure"]]:
        drain = pause["request"]["name"]
        resumed = [c["t0"] for c in r.changes["ResumeDrain"] if c["request"]["name"] == drain and c["t1"] > pause["t0"]]
        for m in [m for m in r.migrations if m.get("drain") == drain]:
            yield not pause["t1"] + 0.05 < m["created"] < min(resumed, default=EVER), f"{m['name']} after {said(pause)}"


@rule(41, 47)
def only_its_owner_lifts_a_cordon(r: Record) -> Cases:
    for change in [c for c in r.changes["CordonHosts"] + r.changes["StartDrain"] if c["sure"]]:
        name, owner, selector = change["reply"]["name"], change["who"].replace("-", ":"), change["request"]["selector"]
        for host in selector.get("hosts", []) + [h for h in r.rack if r.rack[h] in selector.get("racks", [])]:
            lifts = [
                c["t0"]
                for c in r.changes["UncordonHosts"] + r.changes["UndrainHosts"]
                if (c["request"]["owner"] or c["who"].replace("-", ":")) == owner
                and c["decided"]["t1"] > change["t0"]
                and (c["request"].get("cordon") == name or host in c["request"].get("selector", {}).get("hosts", []))
                and (c["method"], change["method"]) != ("UndrainHosts", "CordonHosts")
            ]
            for view in r.views["hosts"][host]:
                if change["t1"] < view["t0"] and view["t1"] < min(lifts, default=EVER):
                    has = name in [cordon["name"] for cordon in view.get("cordons", [])]
                    yield has, f"{host} lacked the cordon of {said(change)}"


@rule()
def a_drain_keeps_its_time_limit(r: Record) -> Cases:
    for c in [c for c in r.changes["StartDrain"] if c["sure"] and c["request"].get("limits", {}).get("time_limit_ms")]:
        for v in r.views["drains"][c["reply"]["name"]]:
            if v["t0"] > c["t1"] + c["request"]["limits"]["time_limit_ms"] / 1000 + 3 and control_is_sound(
                r, c["t0"], v["t1"]
            ):
                yield v["state"] in OVER, f"{v['name']} outlasted {said(c)}"


@rule()
def a_cancelled_drain_begins_nothing(r: Record) -> Cases:
    for name, views in r.views["drains"].items():
        over = min([v["t1"] for v in views if v["state"] in OVER], default=EVER)
        for m in [m for m in r.migrations if m.get("drain") == name and m.get("attempts")]:
            yield m["started"] < over + 0.05, f"{m['name']} began after {name} was over at {over:.2f}"
