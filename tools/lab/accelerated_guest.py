"""A guest that Baton runs with test accelerators, and the checks that follow each of its moves."""

import contextlib
import json
from collections.abc import Iterator
from typing import Any

from .accelerators import ask_batons_guest
from .cluster import AS_AGENT, IMAGES, baton, configure
from .commands import each, until
from .guests import events_about, restart_agent, show
from .machines import HOSTS, emulator_of, on
from .scenario import Spoiled, say, tally

# A guest that has booted on QEMU 10.0.13 has virtio queues that 11.1 refuses, so these boot on 11.1.
FIRST_HOST = "host-1"
# The emulator carries a few MiB a second, so the devices are small.
USUAL = {"initial_blocks": 4, "bulk_blocks": 2, "final_blocks": 1, "load_ms": 500, "tick_ms": 250, "transition_ms": 0}
TRIGGERS = """regrow_every_ms regrow_after_read_ms regrow_on_urgent_query regrow_on_peer_p2p regrow_on_own_p2p fail_queries
refuse_stops break_on_stop reset_on_start""".split()
ALL_DEVICES = "/sys/bus/mdev/devices/*/accel /sys/bus/pci/drivers/accel_vfio_pci/0*/accel"


def settings_script(folders: str, settings: dict[str, int]) -> str:
    writes = "; ".join(f"echo {value} >$folder/{name}" for name, value in settings.items())
    return f"for folder in {folders}; do test -d $folder || continue; {writes}; done"


def set_everywhere(**settings: int) -> None:
    """Gives every host's devices those settings, and the usual ones for the rest."""
    each(lambda host: on(host, settings_script(ALL_DEVICES, USUAL | dict.fromkeys(TRIGGERS, 0) | settings)), HOSTS)


def offer(count: int, features: int = 7, logs_dma: bool = False, hosts: tuple[str, ...] = HOSTS) -> None:
    """Those hosts get that many new devices of the model accel. No guest may have any."""

    def renew(host: str) -> None:
        script = f"""for device in /sys/bus/mdev/devices/*; do ! test -d $device || echo 1 >$device/remove; done
            cd /sys/module/accel/parameters; echo {features} >features; echo {int(logs_dma)} >logs_dma"""
        on(host, script)
        configure(host, "mdev", f'["accel=accel/accel-test/{count}"]')
        on(host, "sync")
        restart_agent(host)

    each(renew, hosts)
    set_everywhere()


class AcceleratedGuest:
    def __init__(self, name: str, count: int) -> None:
        self.name, self.count = name, count
        self.rounds = 0
        self.seeds: list[int] = []
        self.moves = 0
        # In its last move, from when its devices stopped. Below 0, they had loaded their initial state by then.
        self.loads_ended_ms = 0

    @property
    def host(self) -> str:
        return str(show("vm", self.name)["host"])

    def folders(self) -> str:
        """For a shell on its host: its devices' folders, in the order of their slots."""
        words = f"/proc/$(pgrep -f '^qemu-system.* guest={self.name},')/cmdline"
        return f"$(grep -ao 'sysfsdev=[^,]*' {words} | sed 's/sysfsdev=//; s,$,/accel,')"

    def steer(self, **settings_by_name: dict[int, int]) -> None:
        """Clears every trigger, and then sets those: each name has values by device."""
        script = [f"set -- {self.folders()}", settings_script('"$@"', dict.fromkeys(TRIGGERS, 0))]
        for name, values in settings_by_name.items():
            script += [f"echo {value} >${{{device + 1}}}/{name}" for device, value in values.items()]
        on(self.host, "\n".join(script))

    def statuses(self) -> list[dict[str, int]]:
        lines = on(self.host, f"for folder in {self.folders()}; do cat $folder/status; done").stdout.splitlines()
        return [json.loads(line) for line in lines]

    def ask(self) -> tuple[int, int, int] | None:
        return ask_batons_guest(self.host, self.name)

    def check(self) -> list[dict[str, int]]:
        """It has run on since the last check, with the same devices, and has found no wrong register or lost DMA."""
        rounds, errors, count = until(f"{self.name} answers", self.ask, 200)
        statuses = self.statuses()
        seeds = [status["seed"] for status in statuses]
        if self.seeds and not set(seeds) & set(self.seeds) and rounds < self.rounds and not self.restarts():
            raise Spoiled(f"{self.name} has reset by itself")
        assert (errors, count) == (0, self.count), f"{errors} errors, with {count} devices"
        assert rounds >= self.rounds and seeds == (self.seeds or seeds), "it or a device has lost its state"
        self.rounds, self.seeds = rounds, seeds
        return statuses

    def restarts(self) -> int:
        return sum("vm_restarted" in line for line in events_about(self.name))

    def check_as_new(self) -> None:
        self.rounds, self.seeds = 0, []
        self.check()

    def boot_on_qemu_11(self) -> None:
        baton("vm", "stop", self.name, "--force")
        baton("migrate", self.name, "--to", FIRST_HOST)
        baton("vm", "start", self.name)
        self.check_as_new()

    def copies(self) -> list[str]:
        """The hosts that have a QEMU for it."""
        probe = f"pgrep -f '^qemu-system.* guest={self.name},'"
        return [host for host in filter(emulator_of, HOSTS) if on(host, probe, check=False).returncode == 0]

    def migrate(self, to: str, *flags: str) -> Any:
        """Returns the migration once it has ended, or with --no-wait at once."""
        self.moves += 1
        flags = flags if "--pause-budget" in flags else (*flags, "--pause-budget", "10s")
        done = baton("migrate", self.name, "--to", to, *flags, check=False, timeout=600)
        assert done.returncode == 0 or "did not move" in done.stdout, done.stdout
        return show("migration", self.name)

    def move(self, to: str, *flags: str) -> Any:
        """Migrates it, and checks the promises."""
        migration = self.migrate(to, *flags)
        statuses = self.check()
        assert migration["state"] == "COMPLETED" and self.host == to, migration.get("failure")
        assert int(migration["tally"]["pause_us"]) <= 1000 * migration["settings"]["pause_budget_ms"]
        self.loads_ended_ms = max(status["load_ended_ms"] for status in statuses)
        assert not any(status["loaded_in_pause"] for status in statuses), f"a load in the pause: {statuses}"
        return migration


def next_host(host: str) -> str:
    return HOSTS[(HOSTS.index(host) + 1) % len(HOSTS)]


def summary_of(migration: Any) -> str:
    if not (counts := migration.get("tally")):
        return f"{migration['source']} to {migration['destination']}: {migration['state'].lower()} with no attempt"
    return (
        f"{migration['source']} to {migration['destination']}: {migration['state'].lower()} in {migration['attempts']} "
        f"attempts; {counts['regrowths']} regrowths, {counts['stale_acks']} stale answers, {counts['pauses_undone']} "
        f"pauses undone; paused for {int(counts['pause_us']) // 1000} ms, and lost {int(counts['guest_lost_us']) // 1000}"
    )


def mismatches() -> int:
    """How often a host has found that a guest's memory or a stream differed, since it booted."""
    count = "journalctl -b -u baton-host -o cat | grep -c checksum_mismatch || true"
    return sum(int(found.stdout) for found in each(lambda host: on(host, count), HOSTS))


@contextlib.contextmanager
def an_accelerated_guest(
    name: str, count: int, model: str = "accel", host: str = FIRST_HOST
) -> Iterator[AcceleratedGuest]:
    """Both hosts compare all of its memory in each pause."""
    on(host, f"test -e {IMAGES}/accelerated || {AS_AGENT} cp /opt/accelerator/guest {IMAGES}/accelerated")
    machine = f"--kernel accelerated --memory 16MiB --compare-memory --vfio {model}={count}"
    baton("vm", "create", name, "--on", host, *machine.split())
    guest, has_reset = AcceleratedGuest(name, count), False
    try:
        guest.check()
        yield guest
    except Exception as error:
        has_reset = isinstance(error, Spoiled)
        say(baton("vm", "show", name, check=False).stdout, baton("migration", "show", name, check=False).stdout)
        raise
    finally:
        tally("Baton", guest.moves, has_reset)
        baton("vm", "delete", name, check=False)
        until(f"{name} is gone", lambda: not guest.copies(), 120)
