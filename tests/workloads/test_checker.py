"""Each of the checker's rules fires: a small faultless history is spoiled in one way at a time."""

import pytest

from workload import reference
from workload.checker import summarize
from workload.load import from_document
from workload.plan import MIB, Plan

VM = {"vm": "vm-0"}
ATTEMPT = {**VM, "attempt": "vm-0#1"}
DEVICE = {**ATTEMPT, "device": 0}
SOURCE = {**ATTEMPT, "host": "old-0", "migration": "m1", "role": "source", "peer": "new-0"}
REPORT = {**VM, "migration": "m1", "source": "old-0", "destination": "new-0", "drain": "d1", "t_started": 1.05}


class Story:
    """One VM is drained from old-0 to new-0. Its events have names, so that a test can change them."""

    def __init__(self, **vm_keys):
        self.document = {
            "name": "story",
            "deadline_s": 20,
            "hosts": [{"group": "old", "link_mbit": 80}, {"group": "new", "count": 2, "link_mbit": 80}],
            "vms": [{"group": "vm", "on": "old", "devices": [{"load_ms": 100}], **vm_keys}],
        }
        self.events = {}
        self.run("boot", -1, "old-0", "boot", step=0, digest="0", epoch=1)
        self.add("start", 0)
        self.add("write", 0.5, **VM, slot=3, value=7, confirmed=True)
        self.add("size", 0.9, **VM, host="old-0", nonzero_bytes=10_000_000)
        self.add("drain", 1, drain="d1", hosts=["old-0"], at_s=1)
        self.add("attempt", 1.1, **SOURCE, phase="precopy")
        self.add("declare", 1.2, **VM, host="old-0", device=0, generation=1)
        self.add("request", 1.3, **DEVICE, request=1)
        self.add("loaded", 1.4, **DEVICE, host="new-0", generation=1)
        self.add("ack", 1.5, **DEVICE, request=1, accepted=True)
        self.add("stop", 2.4, **VM, host="old-0", step=9, digest="a", t_all=2.41)
        self.add("switchover", 2.42, **ATTEMPT, host="old-0", destination="new-0", protocol="reusable")
        self.run("run", 2.49, "new-0", "migration")
        self.add("attempt_over", 2.6, **SOURCE, sent_bytes=12_000_000)
        self.add("report", 2.7, **REPORT, attempts=1, state="completed", reason=None, leftovers=[], detail="")
        self.add("drain_over", 40, drain="d1", state="finished", blocked={}, unlisted=0)
        self.add("read", 41, **VM, slot=3, value=7)
        self.add("audit", 42, **VM, host="new-0", step=20, digest="b", expected="b")
        self.add("end", 43)

    def add(self, name, t, **fields):
        """The name is the event's kind, and perhaps a space and more."""
        self.events[name] = {"t": t, "ev": name.split()[0], **fields}
        return self

    def run(self, name, t, host, origin, **fields):
        fields = {"ev": "run", "from": origin, "step": 9, "digest": "a", "epoch": 2, "sequence": 0, **fields}
        return self.add(name, t, **VM, host=host, t_all=t + 0.01, **fields)

    def change(self, name, **fields):
        self.events[name].update(fields)
        return self

    def without(self, *names):
        for name in names:
            del self.events[name]
        return self

    def fault(self, kind, hosts, began, healed, **more):
        fields = {"kind": kind, "hosts": hosts, "id": len(self.events), **more}
        return self.add(f"fault {kind}", began, **fields).add(f"heal {kind}", healed, **fields)

    def pausing(self, ms):
        return self.change("stop", t=2.5 - ms / 1000)

    def failing(self, reason):
        self.without("stop", "switchover", "run").change("report", state="failed", reason=reason)
        return self.change("drain_over", state="incomplete", blocked={"vm-0": reason})

    def summary(self):
        events = sorted(self.events.values(), key=lambda event: event["t"])
        return summarize(Plan(from_document(self.document)), events)


def regrowing(story):
    return story.add("declare again", 2.405, **VM, host="old-0", device=0, generation=2)


def legacy(story):
    return regrowing(story).change("switchover", protocol="legacy")


def undone(story, reason):
    story.run("run", 2.49, "old-0", "resume", epoch=1).change("report", state="failed", reason=reason)
    return story.change("drain_over", state="incomplete", blocked={"vm-0": reason})


def retuned(story, t, budget_ms):
    return story.add("retune", t, t_call=t - 0.01, migration="m1", accepted=True, pause_budget_ms=budget_ms)


def recovering(story, **fields):
    return story.fault("crash", ["new-0"], 5, 7).run("again", 7.49, "new-0", "replay", epoch=3, **fields)


def fenced(story):
    story.failing("peer_lost").fault("destroy", ["old-0"], 2, 39).change("drain_over", state="finished", blocked={})
    return story.run("again", 40.1, "new-0", "replay", expected="a")


def unconfirmed(story):
    return story.add("write unconfirmed", 3, **VM, slot=3, value=8, confirmed=False)


def tried_again(story):
    return story.add("report again", **{**story.events["report"], "t": 3, "migration": "m2"})


def stuck(story, seconds):
    """Its pause begins at 2.4 s and lasts that long."""
    story.document["deadline_s"] = 100
    story.change("run", t=2.39 + seconds, t_all=2.4 + seconds)
    return story.change("attempt_over", t=2.5 + seconds).change("report", t=2.6 + seconds)


def late(t):
    return Story(expect="abort").failing("deadline").change("report", t=t)


def slow_abort(t):
    return Story(expect="abort", abort_within_s=1).failing("stalled").change("report", t=t)


def replayed_there(story):
    return story.without("switchover").change("run", expected="a", **{"from": "replay"})


# By some words of the violation that each must cause.
BROKEN = {
    "had declared generation 2": regrowing(Story()),
    "destination had loaded None": Story().change("loaded", t=2.43),
    "had declared nothing": Story().without("declare"),
    "no answer to its latest request (2)": Story().add("request again", 1.6, **DEVICE, request=2),
    "when the latest was 2": Story().add("request again", 1.45, **DEVICE, request=2),
    "promise 1": legacy(Story()),
    "had not stopped on old-0": Story().without("stop"),
    "had not stopped on new-0": Story().fault("pause", ["new-0"], 3, 9).run("again", 5, "new-1", "replay", epoch=3),
    "before all of it had stopped": Story().change("stop", t_all=2.495),
    "where it was not running": Story().change("stop", host="new-1"),
    "new-0 was refused vm-0": Story().add("claim_refused", 2.5, **VM, host="new-0", detail="old-0 holds it"),
    "in epoch 1": Story().change("run", epoch=1),
    "it had stopped with digest a": Story().change("run", digest="x"),
    "with digest a at step 8": Story().change("run", step=8),
    "the reference has y": recovering(Story(), digest="x", expected="y"),
    "the reference has None": recovering(Story()),
    "had taken it to step 9": recovering(Story(), step=8, expected="a"),
    "blank": recovering(Story()).change("again", **{"from": "boot"}),
    "the reference has c": Story().change("audit", expected="c"),
    "not running at the end": Story().without("audit"),
    "past its deadline": Story(expect="abort").failing("deadline").change("report", t=30),
    "without a reason": Story(expect="abort").failing(None),
    "its destination ran the VM": Story(expect="abort").change("report", state="failed", reason="stalled"),
    "while the VM was still paused": undone(Story(expect="abort"), "stalled").change("report", t=2.45),
    "before new-0 ran it": Story().change("report", t=2.495),
    "left throttling": Story(expect="abort").failing("stalled").change("report", leftovers=["throttling"]),
    "over its budget of 300": Story().pausing(301),
    "for 400.0 ms": Story().pausing(400).fault("kill", ["controller0"], 2, 3).fault("crash", ["new-1"], 2, 3),
    "for 500.0 ms": Story().pausing(500).fault("cut_peer", ["old-0", "new-1"], 2, 3),
    "for 550.0 ms": Story().pausing(550).fault("corrupt", ["old-0", "new-0"], 2, 2, vm="another"),
    "for 600.0 ms": Story().pausing(600).fault("cut_off", ["old-0"], 2.6, 3),
    "over its budget of 50": retuned(Story(), 1.2, 50),
    "never ran again": Story().without("run"),
    "read 0": Story().change("read", value=0),
    "not 8": unconfirmed(Story()).add("read early", 4, **VM, slot=3, value=8),
    "could not be read at the end": Story().without("read"),
    "m2 was accepted": Story().add("migrate", 5, **VM, migration="m2", accepted=True),
    "should have completed": Story().failing("stalled").fault("kill", ["store0"], 2, 3),
    "should have been aborted": Story(expect="abort"),
    "should have been pause_budget": Story(expect="either", reasons=["pause_budget"]).failing("stalled"),
    "nobody cancelled it": Story(expect="either").failing("cancelled"),
    "not within 1": Story(expect="abort", abort_within_s=1).failing("stalled"),
    "not listed as blocked": Story(expect="abort").failing("stalled").change("drain_over", blocked={}),
    "vm-0 still on its hosts": fenced(Story()).change("heal destroy", t=40.05),
    "blocked by peer_lost": Story().failing("peer_lost").fault("crash", ["new-0"], 2, 3),
    "calls itself finished": Story(expect="abort").failing("stalled").change("drain_over", state="finished"),
    "calls itself incomplete": Story().change("drain_over", state="incomplete"),
    "which nobody asked for": Story().change("drain_over", state="cancelled"),
    "tried vm-0 again after stalled": tried_again(Story(expect="abort").failing("stalled")),
    "which d2 had cordoned": Story().add("drain 2", 0.01, drain="d2", hosts=["new-0"], at_s=0),
    "guests lost 1050 ms": Story().add("throttled", 2, **ATTEMPT, lost_ms=950),
    "limit_s ran out": Story().without("end").add("trouble", 43, what="limit_s ran out"),
    "stops before the end": Story().without("end"),
    "no crash had taken its copy on old-0": replayed_there(Story()),
    "from replay at 2.490 s (t=2.490), but no crash": replayed_there(Story()).fault("crash", ["new-0"], 2.42, 2.43),
    "ran it from the migrated state": replayed_there(Story()).fault("crash", ["old-0"], 2.42, 2.43),
    "arrived on new-0": Story().without("switchover"),
    "no switchover to it": Story().change("switchover", destination="new-1"),
    "to it in that pause": Story().change("switchover", t=2.3),
    "on new-0 from resume": Story().change("run", **{"from": "resume"}),
    "had no paused copy": undone(Story(expect="abort"), "stalled").fault("crash", ["old-0"], 2.43, 2.44),
    "for 27000.0 ms": stuck(Story(), 27).fault("cut_off", ["old-0"], 1.15, 1.25),
    "for 700.0 ms": stuck(Story(), 0.7).fault("cut_off", ["old-0"], 1.15, 1.39),
    "faults excuse only 10.1 s": stuck(Story(), 27).fault("cut_off", ["old-0"], 2.45, 2.55),
    "for 800.0 ms": Story().pausing(800).fault("clock_step", ["old-0"], 1, 3),
    "for 650.0 ms": Story().pausing(650).fault("hang_device", ["old-0"], 2, 3, vm="another"),
    "went on without 1 of its devices": Story().change("run", late_devices=1),
    "went on for 36.0 s": late(37.05).fault("kill", ["controller0"], 2, 2.5),
    "went on for 29.0 s": late(30.05).fault("clock_step", ["controller0"], 2, 29),
    "aborted after 13.0 s": slow_abort(14.05).fault("kill", ["store0"], 2, 3),
    "failed, but its destination ran": Story()
    .change("report", state="failed", reason="peer_lost")
    .fault("cut_off", ["new-0"], 2, 3),
    "(t=2.450), while the VM was still": undone(Story(), "peer_lost")
    .change("report", t=2.45)
    .fault("cut_off", ["new-0"], 2, 3),
    "which d3 had cordoned": Story()
    .add("drain 3", -15, drain="d3", hosts=["new-0"], at_s=0)
    .fault("kill", ["controller0"], -14, -13),
    "over its budget of 60": retuned(Story(), -15, 60).fault("kill", ["controller0"], -14, -13),
    "blocked by device": Story().failing("device").fault("hang_device", ["old-0"], 1, 2, **VM),
}

SOUND = {
    "a plain drain": Story(),
    "a stale answer that is ignored": Story().add("ack stale", 1.6, **DEVICE, request=0, accepted=False),
    "a legacy source that is refused": undone(legacy(Story(expect="abort")), "legacy_regrowth"),
    "a second try after a deadline": tried_again(Story(expect="abort").failing("deadline")),
    "a recovery that matches the reference": recovering(Story(), digest="x", expected="x"),
    "a source that resumes after its destination died unrecorded": Story(expect="either")
    .fault("crash", ["new-0"], 2.55, 2.6)
    .run("again", 2.65, "old-0", "resume", epoch=1)
    .run("later", 30, "new-1", "replay", expected="a")
    .fault("destroy", ["old-0"], 20, 25),
    "a long pause with a fault on its own link": Story().pausing(900).fault("cut_peer", ["old-0", "new-0"], 2, 3),
    "a long pause just after a fault": stuck(Story(), 0.7).fault("cut_off", ["old-0"], 1.15, 1.41),
    "a pause as long as its fault, and 10 s more": stuck(Story(), 27).fault("cut_off", ["old-0"], 2.45, 19.45),
    "a resume without a hung device": Story().change("run", late_devices=1).fault("hang_device", ["new-0"], 2, 3, **VM),
    "a report that a fault delayed": late(36).fault("kill", ["controller0"], 2, 2.5),
    "an abort that a fault delayed": slow_abort(13).fault("kill", ["store0"], 2, 3),
    "a drain that a hung device blocks": tried_again(Story().failing("device")).fault(
        "hang_device", ["old-0"], 1, 50, **VM
    ),
    "a long pause with a raised budget": retuned(Story(), 1.2, 800).pausing(700),
    "a pause just after the budget was lowered": retuned(Story(), 2.39, 50),
    "an unconfirmed write that was lost": unconfirmed(Story()),
    "an unconfirmed write that was kept": unconfirmed(Story()).change("read", value=8),
    "a drain that a fence finishes, just before the VM runs elsewhere": fenced(Story()),
    "an expected abort": Story(expect="abort", reasons=["stalled"], abort_within_s=2).failing("stalled"),
    "throttling that was needed": Story(needs_throttle=True).add("throttled", 2, **ATTEMPT, lost_ms=5000),
}


@pytest.mark.parametrize("words", BROKEN)
def test_a_broken_promise_is_named(words):
    summary = BROKEN[words].summary()
    assert not summary["ok"]
    assert any(words in violation for violation in summary["violations"]), summary["violations"]


@pytest.mark.parametrize("name", SOUND)
def test_a_sound_history_passes(name):
    assert SOUND[name].summary()["violations"] == []


def test_figures_come_from_the_processes_own_events():
    summary = recovering(Story(), expected="a").summary()
    assert (summary["drain_s"], summary["floor_s"], summary["drain_over_floor"]) == (1.5, 1, 1.5)
    assert summary["pause_ms"] == {"p50": 100, "p99": 100, "max": 100}
    assert (summary["completed"], summary["peak_at_once"], summary["sent_over_state"]) == (1, 1, 1.2)
    assert summary["outage_after_heal_s"]["max"] == 0.5
    assert summary["abort_s"]["p50"] is None


@pytest.mark.parametrize(
    "change, floor_s",
    [
        (lambda document: document.update(network={"rack_uplink_mbit": 80, "tenant_share": 0.5}), 2),
        (lambda document: document["hosts"][1].update(link_mbit=10), 4),
        (lambda document: document["vms"][0]["devices"][0].update(load_ms=1000, load_mib_s=0.25), 5),
    ],
    ids=["an uplink that tenants share", "the links into all destinations", "a slow device"],
)
def test_the_floor_is_set_by(change, floor_s):
    story = Story()
    change(story.document)
    assert story.summary()["floor_s"] == floor_s


def with_tenants(story):
    story.document.update(network={"tenant_flows": 1}, actions=[{"drain": "old"}])
    return story


def test_tenants_flows_halve_only_the_links_that_they_cross():
    story = with_tenants(Story())
    assert story.summary()["floor_s"] == 2
    # The one flow goes to new-0, which leaves 5 + 10 Mbit/s into the destinations.
    story.document["hosts"][1].update(link_mbit=10)
    assert story.summary()["floor_s"] == pytest.approx(80 / 15, abs=1e-4)


@pytest.mark.parametrize(
    "t, seconds_left, error", [(5, 70, 1), (20, 25, 0.25), (20, None, None), (39, 1 + 39 / 50, 0.1)]
)
def test_time_left_is_judged_whenever_it_is_given_and_against_at_least_a_fifth(t, seconds_left, error):
    story = Story().add("forecast", t, drain="d1", seconds_left=seconds_left, bottleneck="host_link")
    assert story.summary()["time_left_error"] == error


def test_a_time_left_that_is_withheld_is_counted():
    story = Story()
    for t, seconds_left in (5, None), (10, None), (15, None), (20, 20):
        story.add(f"forecast {t}", t, drain="d1", seconds_left=seconds_left, bottleneck="")
    assert story.summary()["time_left_given"] == 0.25


def test_tenants_kept_compares_the_drain_with_the_time_just_before_it():
    story = with_tenants(Story())
    for t, received_bytes in ((-5, 0), (-1, 0), (1, 2000), (2.5, 2600), (10, 90_000)):
        story.add(f"tenants {t}", t, received_bytes=received_bytes)
    assert story.summary()["tenants_kept"] == 0.4
    assert Story().summary()["tenants_kept"] is None


@pytest.mark.parametrize("received_bytes, counts", [(2600, False), (2690, True)])
def test_a_run_counts_only_if_tenants_keep_their_share(received_bytes, counts):
    story = with_tenants(Story())
    for t, so_far in ((-5, 0), (-1, 0), (1, 2000), (2.5, received_bytes)):
        story.add(f"tenants {t}", t, received_bytes=so_far)
    assert story.summary()["violations"] == (
        [] if counts else ["tenants: tenants kept 0.400 of their goodput, under 0.45"]
    )


@pytest.mark.parametrize(
    "asked, drain_s, floor_s",
    [(1.2, 4, 1.2), (2, 4, 2), (3, 2, 1)],
    ids=["soon after the first", "late in the first", "after the first has ended"],
)
def test_drains_that_overlap_are_scored_as_one(asked, drain_s, floor_s):
    story = Story()
    story.document["hosts"][0].update(count=2)
    story.document["vms"].append({"group": "late", "on": "old"})
    story.add("size 2", 1.1, vm="late-0", host="old-1", nonzero_bytes=10_000_000)
    story.add("drain 2", asked, drain="d2", hosts=["old-1"], at_s=asked)
    story.run("run 2", 4.99, "new-1", "migration").change("run 2", vm="late-0")
    summary = story.summary()
    assert (summary["drain_s"], summary["floor_s"]) == (drain_s, floor_s)


def test_attempts_lost_counts_those_that_were_started_again():
    assert Story().summary()["attempts_lost"] == 0
    assert Story().change("report", attempts=3).summary()["attempts_lost"] == 2
    assert Story().failing("stalled").summary()["attempts_lost"] == 0
    failure = {**REPORT, "migration": "m0", "state": "failed", "reason": "peer_lost", "leftovers": [], "detail": ""}
    assert Story().add("report 0", 1.06, **failure, attempts=1).summary()["attempts_lost"] == 1


def test_the_floor_counts_the_nonzero_bytes_of_the_spec_when_a_vm_did_not_answer():
    summary = Story(memory_mib=20, zero_fraction=0.5).without("size").summary()
    assert summary["floor_s"] == pytest.approx((11 * MIB + 4096) / 10e6, abs=1e-4)


def test_the_reference_forgets_inputs_that_a_recovery_lost():
    def taken(sequence, text):
        return {"ev": "input", **VM, "sequence": sequence, "input": text}

    recovery = {"ev": "run", **VM, "from": "replay", "sequence": 1, "step": 5}
    audit = {"ev": "audit", **VM, "sequence": 2}
    events = [taken(1, "kept"), taken(2, "lost"), taken(3, "lost too"), recovery, taken(2, "new"), audit]
    assert list(reference.questions(events)) == [(recovery, ["kept"]), (audit, ["kept", "new"])]


@pytest.mark.parametrize(
    "node, kind, struck, healed, is_explained",
    [
        ("controller0", "kill", "store0", 25, True),
        ("controller0", "kill", "store0", 15, False),
        ("controller0", "clock_step", "store0", 25, False),
        ("controller0", "kill", "new-1", 25, False),
        ("new-1", "kill", "new-1", 25, True),
        ("new-1", "kill", "store0", 25, False),
    ],
)
def test_a_logged_error_needs_a_recent_fault_of_its_node_or_of_its_store(node, kind, struck, healed, is_explained):
    summary = Story().fault(kind, [struck], 10, healed).add("logged_error", 30, node=node, message="oh").summary()
    assert (summary["errors_logged"], len(summary["unexplained_errors"])) == (1, not is_explained)
    assert summary["ok"]


def test_a_host_that_is_called_unreachable_counts_as_sound_unless_a_fault_hit_that_host():
    story = Story().fault("cut_off", ["new-1", "controller0"], 10, 25)
    for host in ("new-0", "new-1"):
        story.add(f"called_unreachable {host}", 20, host=host)
    assert story.summary()["sound_hosts_called_unreachable"] == 1


def real_guest():
    return Story(backend="qemu", memory_mib=128)


def restarting_on_its_source(story):
    story.without("run").change("report", state="failed", reason="peer_lost").add("gave_up", 2.45, **VM, host="old-0")
    destination = {**SOURCE, "role": "destination", "host": "new-0", "peer": "old-0"}
    story.add("attempt granted", 2.455, **destination, phase="handover")
    story.change("drain_over", state="incomplete", blocked={"vm-0": "peer_lost"}).change("audit", host="old-0")
    return story.run("again", 4, "old-0", "restart", epoch=2, step=20, digest="0")


def of_promise_2(story):
    return [violation for violation in story.summary()["violations"] if violation.startswith("promise 2")]


def test_a_real_guest_may_restart_only_after_a_crash_of_a_host_that_may_have_had_it():
    assert of_promise_2(restarting_on_its_source(real_guest()).fault("crash", ["new-0"], 2.46, 3)) == []
    assert of_promise_2(restarting_on_its_source(real_guest()).fault("kill", ["new-0"], 2.46, 3))
    assert of_promise_2(restarting_on_its_source(real_guest()).fault("crash", ["new-1"], 2.46, 3))
    never_granted = restarting_on_its_source(real_guest()).without("attempt granted")
    assert of_promise_2(never_granted.fault("crash", ["new-0"], 2.46, 3))
    assert of_promise_2(restarting_on_its_source(Story()).fault("crash", ["new-0"], 2.46, 3))


@pytest.mark.parametrize("kind", ["kill_qemu", "kill_baton_qemu"])
def test_a_kill_of_one_guests_process_excuses_the_restart_of_no_other(kind):
    assert of_promise_2(restarting_on_its_source(real_guest()).fault(kind, ["old-0"], 2.46, 2.46, **VM)) == []
    assert of_promise_2(restarting_on_its_source(real_guest()).fault(kind, ["old-0"], 2.46, 2.46, vm="another"))
    assert of_promise_2(restarting_on_its_source(real_guest()).fault(kind, ["new-1"], 2.46, 2.46, **VM))


def test_a_real_guests_blackout_is_the_longest_wait_of_its_migration_and_no_connection_may_break():
    story = real_guest().add("waited long ago", 0.9, **VM, t_call=0.1).add("waited", 2.55, **VM, t_call=2.41)
    assert story.summary()["ok"] and story.summary()["blackout_ms"]["max"] == pytest.approx(140)
    [violation] = story.add("connection_broken", 2.6, **VM).summary()["violations"]
    assert violation.startswith("connections: ")


def after_an_abort(story):
    fields = {**REPORT, "migration": "m0", "t_started": 1.0}
    return story.add(
        "report live", 1.02, **fields, attempts=1, state="failed", reason="stalled", leftovers=[], detail=""
    )


def long_pause(when_stuck="pause", limit_s=2):
    story = Story(expect="abort", when_stuck=when_stuck, longest_pause_s=limit_s)
    return after_an_abort(story).pausing(900).change("report", method="long_pause")


def restart(when_stuck="restart"):
    story = after_an_abort(Story(expect="abort", when_stuck=when_stuck))
    story.without("attempt", "stop", "switchover", "attempt_over").add("shut_down", 2, **VM, host="old-0")
    story.change("run", expected="a", **{"from": "replay"})
    return story.change("report", method="restart", state="relocated", attempts=0)


BROKEN_LAST_RESORTS = {
    "its VM's when_stuck is wait": restart("wait"),
    "its VM's when_stuck is restart": long_pause("restart"),
    "had not failed to move the VM live": long_pause().without("report live"),
    "over its budget of 500": long_pause(limit_s=0.5),
    "over its budget of 300": long_pause().change("report", method="live"),
    "had not stopped on old-0": restart().change("shut_down", t=2.6),
    "no crash had taken its copy": restart().change("report", method="live"),
    "before new-0 ran the VM": restart().change("report", t=2.2),
    "though its when_stuck is pause": Story(expect="abort", when_stuck="pause").failing("stalled"),
}


@pytest.mark.parametrize("words", BROKEN_LAST_RESORTS)
def test_each_rule_of_last_resorts_fires(words):
    assert any(words in violation for violation in BROKEN_LAST_RESORTS[words].summary()["violations"])


@pytest.mark.parametrize("story", [long_pause(), restart()], ids=["pause", "restart"])
def test_a_last_resort_empties_its_host_and_is_left_out_of_the_pauses(story):
    summary = story.summary()
    assert summary["violations"] == []
    assert (summary["hosts_emptied"], summary["pause_ms"]["max"], summary["attempts_lost"]) == (1, None, 0)
    assert summary["long_pauses"] + summary["drain_restarts"] == 1


def test_a_vm_that_is_left_behind_shows_in_the_share_of_hosts_emptied():
    assert Story(expect="abort").failing("stalled").summary()["hosts_emptied"] == 0
