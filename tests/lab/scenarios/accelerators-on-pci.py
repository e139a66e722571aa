"""The test accelerator as a PCI function behind an IOMMU, so that all of its guest's memory is pinned. The guest moves if
the driver logs its DMA, and is refused if not."""

from lab.accelerated_guest import an_accelerated_guest, mismatches, set_everywhere, summary_of
from lab.accelerators import qemu_of
from lab.cluster import await_hosts, configure
from lab.commands import each
from lab.guests import restart_agent
from lab.machines import CARD, await_boot, fit_card, has_card, on, power_off, power_on
from lab.scenario import check, say

SYSTEMS = "debian-13,debian-13-qemu-11,debian-13-qemu-11"
HOSTS = ("host-1", "host-2")


def fit(host: str) -> None:
    fit_card(host)
    on(host, "sync")
    power_off(host)
    power_on(host)
    await_boot(host)
    on(host, "systemctl is-system-running --wait", check=False)


def bind(host: str, logs_dma: bool) -> None:
    script = f"""cd /sys/module/accel/parameters; echo 7 >features; echo {int(logs_dma)} >logs_dma; cd /sys/bus/pci/devices
        for function in {' '.join(CARD)}; do ! test -e $function/driver || echo $function >$function/driver/unbind; done
        echo accel_vfio_pci >{CARD[1]}/driver_override; echo {CARD[1]} >/sys/bus/pci/drivers_probe"""
    on(host, script)
    configure(host, "vfio", f'["card={CARD[1]}"]')
    restart_agent(host)


def main() -> None:
    each(fit, [host for host in HOSTS if not has_card(host)])
    await_hosts()
    before = mismatches()

    each(lambda host: bind(host, logs_dma=False), HOSTS)
    with an_accelerated_guest("unlogged", 1, "card") as guest:
        refused = guest.migrate("host-2")
        say(refused["failure"])
        assert "no log of their DMA" in refused["failure"]["detail"] and refused["attempts"] == 0

    each(lambda host: bind(host, logs_dma=True), HOSTS)
    set_everywhere(tick_ms=20)
    with an_accelerated_guest("logged", 1, "card") as guest:
        for host in HOSTS[::-1] * 2:
            guest.steer(regrow_on_urgent_query={0: 1})
            say(summary_of(guest.move(host)))
            assert int(on(host, f"grep VmLck /proc/{qemu_of(host, guest.name)}/status").stdout.split()[1]) >= 15 << 10
    assert mismatches() == before


check(main)
