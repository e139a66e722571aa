"""For each moment at which a device can regrow: what plain QEMU 10 and 11.1 do, and what Baton does from each. There are
two devices, and a load takes 3 s. Baton must never have a load in its pause. The table is for docs/results.md."""

import time

from lab.accelerated_guest import USUAL, an_accelerated_guest, offer, set_everywhere
from lab.accelerators import Accelerator, ask_guest, guest_flags
from lab.commands import until
from lab.machines import on
from lab.plain_qemu import PlainQemu
from lab.scenario import check, say

SYSTEMS = "debian-13,debian-13-qemu-11,debian-13-qemu-11"
LOAD_MS = 3000
DEADLINE_S = 40
# QEMU stops its devices one by one, and Baton all at once.
BETWEEN = {"plain": {"regrow_on_peer_p2p": {0: 1, 1: 1}}, "Baton": {"regrow_on_urgent_query": {0: 1}}}
MOMENTS: dict[str, dict[str, dict[int, int]] | None] = {
    "never": {},
    "with its answer in flight": {"regrow_after_read_ms": {0: LOAD_MS // 2}},
    "between the decision and the stop": None,
    "after the last query": {"regrow_on_own_p2p": {0: 1}},
    "in turn, for ever": {"regrow_every_ms": {0: 2500, 1: 2900}},
}


def settings_for(moment: str, mover: str) -> dict[str, dict[int, int]]:
    settings = MOMENTS[moment]
    return BETWEEN[mover] if settings is None else settings


def under_plain_qemu(host: str, moment: str) -> str:
    devices = {at: [Accelerator(at, **USUAL | {"load_ms": LOAD_MS}) for _ in range(2)] for at in (host, "host-2")}
    # Its best: the reusable acknowledgment.
    mode = " -global migration.switchover-ack-legacy=off" if host != "host-0" else ""
    with (
        PlainQemu(host, guest_flags(devices[host]) + mode) as source,
        PlainQemu("host-2", guest_flags(devices["host-2"]) + mode, incoming=True) as destination,
    ):
        assert until("the guest answers", lambda: ask_guest(host), 120) == (0, 2)
        for qemu in (source, destination):
            wanted = [{"capability": name, "state": True} for name in ("return-path", "switchover-ack")]
            qemu.call("migrate-set-capabilities", capabilities=wanted)
        source.call("migrate-set-parameters", downtime_limit=1000, avail_switchover_bandwidth=5 << 20)
        for name, values in settings_for(moment, "plain").items():
            for number, value in values.items():
                devices[host][number].set(**{name: value})
        source.begin_migration(destination)
        give_up = time.monotonic() + DEADLINE_S
        while (info := source.call("query-migrate"))["status"] not in ("completed", "failed"):
            if time.monotonic() > give_up:
                break
            time.sleep(0.5)
        outcome = f"{info['status']} {info.get('error-desc', '')}"
        if info["status"] == "completed":
            loads = sum(device.status()["loaded_in_pause"] for device in devices["host-2"])
            outcome = f"paused for {info['downtime']} ms; {loads} devices loaded in the pause"
    for at, made in devices.items():
        on(at, "\n".join(f"echo 1 >{device.path}/remove" for device in made))
    return outcome


def under_baton() -> None:
    offer(2)
    set_everywhere(load_ms=LOAD_MS)
    with an_accelerated_guest("beside", 2) as guest:
        for moment in MOMENTS:
            for to in ("host-0", "host-1"):
                version = "10" if guest.host == "host-0" else "11.1"
                guest.steer(**settings_for(moment, "Baton"))
                if moment == "in turn, for ever":
                    failure = guest.migrate(to, "--deadline", f"{DEADLINE_S}s")["failure"]
                    assert failure["reason"] == "REASON_STALLED"
                    outcome = failure["detail"]
                    guest.steer()
                    guest.move(to)
                else:
                    counts = guest.move(to)["tally"]
                    outcome = (
                        f"paused for {int(counts['pause_us']) // 1000} ms; {counts['pauses_undone']} pauses undone"
                    )
                    outcome += f", which took {int(counts['guest_lost_us']) // 1000} ms"
                say(f"Baton on QEMU {version}, regrowing {moment}: {outcome}")


def main() -> None:
    for moment in MOMENTS:
        for version, host in (("10", "host-0"), ("11.1", "host-1")):
            say(f"Plain QEMU {version}, regrowing {moment}: {under_plain_qemu(host, moment)}")
    under_baton()


check(main)
