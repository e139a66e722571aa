"""A Linux guest is given an emulated PCI card through vfio-pci and an emulated IOMMU. The card is its only NIC, so each
request takes DMA and an interrupt. It is offered only once its whole IOMMU group is bound, and the guest's QEMU gets no
more than it needs."""

from typing import Any

from lab.accelerators import devices_of, qemu_of
from lab.cluster import await_hosts, baton, configure
from lab.commands import until
from lab.guests import ask, boot_id, kernel_words, restart_agent, show
from lab.machines import CARD, await_boot, fit_card, on, power_off, power_on
from lab.scenario import check, say

HOST = "host-0"


def bind_and_restart(function: str) -> Any:
    """Returns what the host then says of the card."""
    script = f"""modprobe -a vfio-pci vfio_iommu_type1; cd /sys/bus/pci/devices/{function}
        echo vfio-pci >driver_override; echo {function} >driver/unbind; echo {function} >/sys/bus/pci/drivers_probe"""
    on(HOST, script)
    restart_agent(HOST)
    [model] = show("host", HOST)["spec"]["vfio_models"]
    say(model)
    return model


def main() -> None:
    fit_card(HOST)
    configure(HOST, "vfio", f'["card={CARD[0]}"]')
    on(HOST, "sync")
    power_off(HOST)
    power_on(HOST)
    await_boot(HOST)
    on(HOST, "systemctl is-system-running --wait", check=False)
    await_hosts()

    assert "which the host's driver virtio-pci has" in bind_and_restart(CARD[0])["problems"][0]
    assert not on(HOST, "find /dev/vfio -user baton-host").stdout
    model = bind_and_restart(CARD[1])
    assert (model["count"], model["hardware"]) == (1, "1af4:1041+1af4:1044")

    machine = "--kernel kernel --initrd initrd --memory 128MiB --vfio card".split()
    baton("vm", "create", "web", *machine, "--append", f"{kernel_words(40)} fill=4")
    boot = boot_id(40)
    assert devices_of(HOST, "web") == list(CARD)
    qemu = qemu_of(HOST, "web")
    pinned_kib = int(on(HOST, f"grep VmLck /proc/{qemu}/status").stdout.split()[1])
    limits = on(HOST, f"grep 'locked memory' /proc/{qemu}/limits").stdout.split()[3:5]
    say(pinned_kib, "KiB are pinned, of", limits)
    assert pinned_kib >= 127 << 10 and limits == [str((1024 + 128) << 20)] * 2

    restart_agent(HOST)
    assert boot_id(40) == boot and ask(40, "audit", 120) == "ok 0 0 0"
    baton("vm", "restart", "web")
    until("the guest has booted again", lambda: boot_id(40) != boot, 300)


check(main)
