"""Guests with several test accelerators start under KVM, and check those devices' registers and DMA. They keep them while
their agent restarts, have the same ones after their host has rebooted, and restart with
another host's once theirs has lost its power."""

from typing import Any

from lab.accelerators import ask_batons_guest, devices_of
from lab.cluster import AS_AGENT, IMAGES, await_hosts, baton, configure, give_outlets
from lab.commands import Done, each, until
from lab.guests import restart_agent, show
from lab.machines import HOSTS, await_boot, on, power_off, power_on
from lab.scenario import check, gist, say

SYSTEMS = "debian-13,debian-13,debian-13-qemu-11"
OFFERED = {"host-0": 12, "host-1": 3, "host-2": 9}
GUESTS = {"large": 9, "small": 2}


def offer(host: str, count: int) -> None:
    configure(host, "mdev", f'["accel=accel/accel-test/{count}"]')
    configure(host, "vfio-tag", '["accel=lab-1"]')
    on(host, "sync")
    restart_agent(host)
    assert [model["count"] for model in models_of(host)] == [count], models_of(host)


def models_of(host: str) -> Any:
    return show("host", host)["spec"].get("vfio_models", [])


def create(name: str, count: int) -> Done:
    flags = f"--kernel accelerated --memory 32MiB --vfio accel={count} --on host-0".split()
    return baton("vm", "create", name, *flags, check=False)


def rounds_after(earlier: int, name: str, host: str) -> int:
    """Waits until the guest has used its devices more, and has found no error."""

    def newer() -> tuple[int, int, int] | None:
        answer = ask_batons_guest(host, name)
        return answer if answer and answer[0] > earlier else None

    rounds, errors, devices = until(f"{name} answers on {host}", newer, 300)
    assert (errors, devices) == (0, GUESTS[name]), (errors, devices)
    ticks = on(host, "\n".join(f"cat /sys/bus/mdev/devices/{uuid}/accel/status" for uuid in devices_of(host, name)))
    assert '"ticks": 0,' not in ticks.stdout, "a device has done no DMA"
    say(name, "on", host, "has used", devices, "devices for", rounds, "rounds")
    return rounds


def held() -> dict[str, list[str]]:
    devices = {name: devices_of("host-0", name) for name in GUESTS}
    assert len(set(sum(devices.values(), []))) == sum(GUESTS.values())
    return devices


def main() -> None:
    each(lambda host: offer(host, OFFERED[host]), HOSTS)
    say(baton("host", "show", "host-0").stdout)
    offers = models_of("host-0")
    assert all(offers[0]["migration"][flag] for flag in ("stop_copy", "precopy", "p2p", "reports_regrowth"))
    on("host-0", f"{AS_AGENT} cp /opt/accelerator/guest {IMAGES}/accelerated")
    for created in each(lambda name: create(name, GUESTS[name]), GUESTS):
        assert created.returncode == 0, gist(created)
    rounds = {name: rounds_after(0, name, "host-0") for name in GUESTS}
    devices = held()

    restart_agent("host-0", "systemctl kill --kill-whom=main -s KILL baton-host")
    assert models_of("host-0") == offers and held() == devices
    assert "too few free devices" in create("extra", 2).stdout
    assert create("extra", 1).returncode == 0
    assert not set(devices_of("host-0", "extra")) & set(sum(devices.values(), []))
    baton("vm", "delete", "extra")

    for name in GUESTS:
        rounds_after(rounds[name], name, "host-0")
        assert show("vm", name)["started_from"] == "boot"

    power_off("host-0")
    power_on("host-0")
    await_boot("host-0")
    await_hosts()
    for name in GUESTS:
        rounds_after(0, name, "host-0")
    assert held() == devices

    give_outlets()
    baton("fencing", "set", "--wait", "20s")
    power_off("host-0")
    until("both have left", lambda: all(show("vm", name)["host"] != "host-0" for name in GUESTS), 400)
    rounds_after(0, "large", "host-2")
    rounds["small"] = rounds_after(0, "small", "host-1")

    # The settings no longer name the second of the guest's two, which stays until it is free.
    offer("host-1", 1)
    assert on("host-1", "ls /sys/bus/mdev/devices | wc -l; find /dev/vfio -user baton-host | wc -l").stdout.split() == [
        "2",
        "1",
    ]
    rounds_after(rounds["small"], "small", "host-1")


check(main)
