"""baton vm import. virt-install 4.1 and libvirt 11.3 wrote two of the domains. scripts/from-libvirt runs a real one."""

import hashlib
import json
import shutil
import subprocess
import types
from pathlib import Path

import pytest
from support.bridges import shell
from support.cluster import Cluster
from support.real_guests import BOOT, PATIENT, Guest, fill_with_images, own_network, qemu_img

DOMAINS = Path(__file__).parent / "domains"
INSTANCE = "var/lib/nova/instances/8d3f6c1e"
DISK = "<disk type='file'><driver type='{format}'/><source file='{file}'/><target dev='{dev}'/>{more}</disk>"


def overlay(path, base, format="raw"):
    qemu_img("create", "-f", "qcow2", "-F", format, "-b", base, path)


@pytest.fixture
def site(tmp_path):
    """`old` stands for the root of libvirt's host, and has the files that the domains name."""
    old, images = tmp_path / "old", tmp_path / "images"
    folder = old / "var/lib/libvirt/images"
    for each in (images, folder, old / INSTANCE, old / INSTANCE / "../_base", old / "usr/share/OVMF"):
        each.mkdir(parents=True)
    fill_with_images(old)
    for name in ("web.qcow2", "base.qcow2"):
        qemu_img("create", "-f", "qcow2", folder / name, "8M")
    for path in (
        folder / "data.img",
        folder / "seed.iso",
        old / INSTANCE / "disk.config",
        old / INSTANCE / "../_base/3f9a",
    ):
        qemu_img("create", "-f", "raw", path, "8M")
    for name in ("OVMF_CODE_4M.ms.fd", "OVMF_VARS_4M.ms.fd"):
        (old / "usr/share/OVMF" / name).write_text(name)
    overlay(folder / "root.qcow2", folder / "base.qcow2", "qcow2")
    overlay(old / INSTANCE / "disk", (old / INSTANCE / "../_base/3f9a").resolve())
    with own_network("br0", "192.0.2.1/24"), Cluster(
        "--images", images, "--bridge", "br0,br1", "--hosts", 2
    ) as cluster:
        yield types.SimpleNamespace(cluster=cluster, old=old, images=images, folder=folder)


def sample(site, name):
    text = (DOMAINS / f"{name}.xml").read_text()
    return text.replace("/var/lib/", f"{site.old}/var/lib/").replace("/usr/share/", f"{site.old}/usr/share/")


def disk(file, dev="vda", format="qcow2", more=""):
    return DISK.format(file=file, dev=dev, format=format, more=more)


def small(site, devices="", more="", name="web"):
    """It boots the small guest, and loses nothing."""
    boot = f"<kernel>{site.old}/kernel</kernel><initrd>{site.old}/initrd</initrd><cmdline>{BOOT}</cmdline>"
    return f"""<domain type='qemu'><name>{name}</name><memory unit='MiB'>128</memory>
        <os><type machine='q35'>hvm</type>{boot}</os>{more}
        <devices><console type='pty'/>{devices}</devices></domain>"""


def interface(more="", source="type='bridge'><source bridge='br0'/"):
    return f"<interface {source}><mac address='52:54:00:00:00:01'/><model type='virtio'/>{more}</interface>"


def run(site, text, *flags, status=0):
    return site.cluster.run("vm", "import", "-", *flags, input=text, status=status)


def plan(site, text, *flags, status=0):
    return json.loads(run(site, text, "--json", "--dry-run", "--accept-losses", *flags, status=status).stdout)


def listed(findings):
    return [finding["what"] for finding in findings]


def contents(folder):
    files = (path for path in folder.rglob("*") if path.is_file())
    return {str(path.relative_to(folder)): hashlib.sha256(path.read_bytes()).hexdigest() for path in files}


def test_a_domain_as_dumpxml_writes_it(site):
    found = plan(site, sample(site, "dumpxml"))
    spec = found["spec"]["qemu"]
    assert (found["name"], found["spec"]["memory_bytes"], spec["vcpus"]) == ("db", str(1 << 30), 2)
    assert (spec["uuid"], spec["guest_agent"]) == ("094e3b88-a784-4420-a0c0-ff64a9c7744d", True)
    assert (spec["cpu_model"], spec["cpu_flags"]) == ("Nehalem", ["+hypervisor"])
    firmware = {"firmware": "@imported/OVMF_CODE_4M.ms.fd", "variables": "db/OVMF_VARS_4M.ms.fd", "secure": True}
    assert spec["uefi"] == firmware
    assert [
        (each["image"], each["bases"], each["bus"], each["serial"], each["read_only"]) for each in spec["disks"]
    ] == [
        ("db/root.qcow2", ["@imported/base.qcow2"], "VIRTIO", "root-1", False),
        ("db/seed.iso", [], "VIRTIO", "", True),
        ("db/data.img", [], "SCSI", "data-1", False),
    ]
    (nic,) = spec["nics"]
    assert (nic["bridge"], nic["mac"], nic["queues"], nic["pci_bus"]) == ("br0", "52:54:00:12:34:56", 2, 1)
    assert [what.split()[0] for what in listed(found["losses"])] == [
        "metadata/libosinfo:libosinfo",
        *["clock/timer"] * 3,
        *["devices/disk/address"] * 2,
        "devices/controller",
        "os/nvram",
    ]
    assert not contents(site.images) and not site.cluster.listing()


def test_a_domain_as_virt_install_writes_it_needs_a_bridge_for_its_network(site):
    text = sample(site, "virt-install")
    assert "--network 52:54:00:ec:0c:5f=BRIDGE" in run(site, text, "--accept-losses", status=4).stdout
    assert "no NIC has that" in run(site, text, "--network", "other=br0", status=2).stderr
    found = plan(site, text, "--network", "default=br0,vlan=7")
    (nic,) = found["spec"]["qemu"]["nics"]
    assert (nic["bridge"], nic["vlan"], nic["mac"], nic["pci_bus"]) == ("br0", 7, "52:54:00:ec:0c:5f", 1)
    assert "devices/graphics type='vnc'" in listed(found["losses"])


def test_an_instance_of_novas_is_never_put_on_its_integration_bridge_without_a_word(site):
    text = sample(site, "nova")
    assert "only Neutron knows" in run(site, text, "--accept-losses", status=4).stdout
    flags = ("--network", "fa:16:3e:4b:7c:21=br0", "--name", "office")
    found = plan(site, text, *flags)
    for what in ("features/vmcoreinfo state='on'", "devices/interface/driver/@rx_queue_size='512'", "cputune"):
        assert what in listed(found["losses"])
    run(site, text, *flags, "--accept-losses", "--cpu", "qemu64", "--no-wait")
    spec = site.cluster.await_state("vm", "office", "RUNNING", "HALTED")["spec"]["qemu"]
    assert [(each["image"], each["bases"], each["bus"]) for each in spec["disks"]] == [
        ("office/disk.qcow2", ["@imported/3f9a"], "VIRTIO"),
        ("office/disk.config", [], "CDROM"),
    ]
    assert (spec["smbios"]["product"], spec["cpu_model"]) == ("OpenStack Nova", "qemu64")
    assert found["spec"]["qemu"]["cpu_model"] == "best"


def test_what_baton_has_never_heard_of_is_listed_and_refused_until_it_is_accepted(site):
    devices = (
        disk(site.folder / "web.qcow2", more="<novel/>") + interface("<driver later='on'/>") + "<gadget kind='x'/>"
    )
    text = small(site, devices, "<future>\n<deep/></future><name>second</name><vcpu fresh='1'>1</vcpu>stray")
    assert sorted(listed(plan(site, text)["losses"])) == [
        " 'stray'",
        "devices/disk/novel",
        "devices/gadget kind='x'",
        "devices/interface/driver later='on'",
        "future",
        "name",
        "vcpu/@fresh='1'",
    ]
    done = run(site, text, status=4)
    assert "line 2: future" in done.stdout and "--accept-losses" in done.stderr
    assert not contents(site.images) and not site.cluster.listing()


@pytest.mark.parametrize(
    "tags, vlan, trunk",
    [
        ("<vlan><tag id='7'/></vlan>", 7, []),
        ("<vlan trunk='yes'><tag id='7'/></vlan>", 0, [7]),
        ("<vlan><tag id='7'/><tag id='8'/></vlan>", 0, [7, 8]),
        ("<vlan trunk='yes'><tag id='7'/><tag id='8' nativeMode='untagged'/></vlan>", 8, [7]),
    ],
)
def test_a_nic_keeps_its_vlans_on_another_bridge(site, tags, vlan, trunk):
    found = plan(site, small(site, interface(tags)), "--network", "br0=br1")
    (nic,) = found["spec"]["qemu"]["nics"]
    assert (nic["bridge"], nic["vlan"], nic["trunk"], found["losses"]) == ("br1", vlan, trunk, [])


def test_what_would_cost_the_guest_its_data_or_its_vlan_cannot_be_accepted(site):
    web = site.folder / "web.qcow2"
    for devices in (
        "<disk type='network'><source protocol='rbd' name='pool/web'/><target dev='vda'/></disk>",
        disk(web, format="vmdk"),
        disk(web, more="<encryption format='luks'/>"),
        disk(web, more="<shareable/>"),
        interface("<vlan><tag id='0'/></vlan>"),
        interface("<vlan/>"),
        interface(source="type='direct'><source dev='eth0'/"),
    ):
        assert "Cannot be imported" in run(site, small(site, devices), "--accept-losses", status=4).stdout
    for devices, why in {
        disk(site.folder / "root.qcow2", more="<backingStore/>"): "names other backing files",
        disk(site.folder / "data.img"): "should be a qcow2 image",
        disk(site.folder / "absent.qcow2"): "is not a file on this machine",
        disk(web) + disk(web, "vdb"): "is in the domain twice",
    }.items():
        assert why in run(site, small(site, devices), "--accept-losses", status=4).stderr
    assert not contents(site.images)


def test_disks_are_in_the_order_of_their_targets_and_the_one_that_boots_is_first(site):
    def images(boot):
        found = plan(
            site, small(site, disk(site.folder / "web.qcow2", "vdb", more=boot) + disk(site.folder / "root.qcow2"))
        )
        return [each["image"] for each in found["spec"]["qemu"]["disks"]], len(found["losses"])

    assert images("") == (["web/root.qcow2", "web/web.qcow2"], 0)
    assert images("<boot order='1'/>") == (["web/web.qcow2", "web/root.qcow2"], 1)


def test_disks_have_the_names_that_their_pci_addresses_gave_them(site):
    """libvirt gives a new disk the address of one that was detached, so this guest's vdb is the XML's vdd."""

    def domain(**buses):
        for name in buses:
            (site.folder / name).write_bytes(name.encode().ljust(1 << 20))
        address = "<address type='pci' domain='0x0000' bus='{:#04x}' slot='0x00' function='0x0'/>"
        return small(site, "".join(disk(site.folder / n, n, "raw", address.format(bus)) for n, bus in buses.items()))

    found = plan(site, domain(vda=4, vdb=3))
    assert found["spec"]["qemu"]["disks"][0]["image"] == "web/vda"
    assert any("their names change" in loss["meaning"] for loss in found["losses"])

    run(site, domain(vda=3, vdc=10, vdd=4), "--accept-losses")
    guest = Guest.existing(site.cluster, "web")
    guest.stat()
    assert shell(guest, "for disk in /dev/vd?; do head -c 4 $disk; done") == "vda vdd vdc"


def test_a_nic_of_a_port_group_is_not_put_where_the_rest_of_its_network_goes(site):
    """The group's VLANs are in the network's XML, and a port with none is in every VLAN."""
    text = small(site, interface(source="type='network'><source network='ovs' portgroup='tenants'/"))
    refusal = run(site, text, "--accept-losses", status=4).stdout
    assert "port group" in refusal and "--network 52:54:00:00:00:01=BRIDGE" in refusal
    assert "port group" in run(site, text, "--network", "ovs=br0", "--accept-losses", status=4).stdout
    (nic,) = plan(site, text, "--network", "tenants=br0,vlan=7")["spec"]["qemu"]["nics"]
    assert (nic["bridge"], nic["vlan"]) == ("br0", 7)


def test_input_that_is_not_a_domain_gets_a_clear_error(site):
    whole = small(site)
    for text, why in {
        "": "no document element",
        whole[:-20]: "line 3",
        whole + whole: "one <domain>",
        "<network><name>default</name></network>": "one <domain>",
        whole.replace(">128<", ">lots<"): "line 1: the value of memory",
        whole.replace(">128<", f">{1 << 60}<"): "line 1: the value of memory",
        whole.replace("MiB", "pages"): "the unit of <memory>",
        whole.replace(">web<", ">../web<"): "give one with --name",
    }.items():
        assert why in run(site, text, status=2).stderr
    (site.old / "latin.xml").write_bytes(small(site, more="<title>büro</title>").encode("latin-1"))
    assert "is not UTF-8" in site.cluster.run("vm", "import", site.old / "latin.xml", status=2).stderr


def test_a_domain_is_read_alike_as_windows_saves_it(site):
    text = sample(site, "dumpxml")
    (site.old / "wide.xml").write_bytes(text.replace("\n", "\r\n").encode("utf-16"))
    assert site.cluster.json("vm", "import", site.old / "wide.xml", "--dry-run", "--accept-losses") == plan(site, text)


def test_a_disk_that_is_in_use_is_never_taken(site):
    root, data = site.folder / "root.qcow2", site.folder / "data.img"
    text = small(site, disk(root) + disk(data, "vdb", "raw"))
    # A writer of the disk or of its base; and a reader of the disk, as another domain's overlay makes it.
    for arguments in ([root], [site.folder / "base.qcow2"], ["-r", root]):
        with subprocess.Popen(["qemu-io", *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as user:
            assert user.stdout.read(1)
            assert "is in use" in run(site, text, status=4).stderr
    with open(data, "r+b"):
        assert "data.img is in use by process" in run(site, text, status=4).stderr
    assert not contents(site.images) and not site.cluster.listing()


def test_an_imported_guest_has_its_data_and_moves_and_its_originals_are_untouched(site):
    subprocess.run(["qemu-io", "-c", "write -P 0x62 1M 4", site.folder / "base.qcow2"], check=True)
    subprocess.run(["qemu-io", "-c", "write -P 0x6f 2M 4", site.folder / "root.qcow2"], check=True)
    before = contents(site.old)
    for name in ("web", "second"):
        run(
            site,
            small(site, disk(site.folder / "root.qcow2") + interface() * (name == "web"), name=name),
            "--priority",
            "3",
        )
    guest = Guest.existing(site.cluster, "web")
    assert guest.ask("write 1 11") == "ok" and guest.shown()["policy"]["priority"] == 3
    site.cluster.run("migrate", "web", *PATIENT)
    read = "for at in 1024 2048; do dd if=/dev/vda bs=1k skip=$at count=1 2>/dev/null | head -c 4; done; echo"
    assert shell(guest, f"{read}; cat /sys/class/net/eth0/address").split() == ["bbbboooo", "52:54:00:00:00:01"]
    assert contents(site.old) == before
    assert [name for name in contents(site.images) if name.endswith("base.qcow2")] == ["@imported/base.qcow2"]


def test_files_that_are_in_the_folder_stay_there_and_are_no_other_vms_to_take(site):
    shutil.copytree(site.old / "var/lib/nova/instances", site.images, dirs_exist_ok=True)
    own = site.images / "8d3f6c1e/disk"
    qemu_img("rebase", "-u", "-F", "raw", "-b", site.images / "_base/3f9a", own)
    run(site, small(site, disk(own)))
    guest = Guest.existing(site.cluster, "web")
    (imported,) = guest.shown()["spec"]["qemu"]["disks"]
    assert (imported["image"], imported["bases"]) == ("8d3f6c1e/disk.qcow2", ["_base/3f9a"])
    assert guest.ask("write 1 11") == "ok" and (site.images / imported["image"]).samefile(own)
    site.cluster.run("vm", "stop", "web", "--force")
    assert "belongs to VM web" in run(site, small(site, disk(own), name="second"), status=4).stderr


def test_no_file_is_replaced_and_a_refusal_leaves_no_copy_behind(site):
    text = small(site, disk(site.folder / "web.qcow2"))
    elsewhere = small(site, disk(site.folder / "web.qcow2") + interface())
    assert "no host offers [bridge:br9]" in run(site, elsewhere, "--network", "br0=br9", "--dry-run", status=4).stderr
    assert "VLAN filtering" in run(site, elsewhere, "--network", "br0=br0,vlan=7", status=4).stderr
    assert not contents(site.images)
    (site.images / "web/web.qcow2").write_text("a deleted VM's data")
    assert "exists already" in run(site, text, status=4).stderr
    assert (site.images / "web/web.qcow2").read_text() == "a deleted VM's data"


@pytest.mark.parametrize("addressed", [True, False])
def test_a_scsi_disk_whose_id_would_name_another_is_a_loss(site, addressed):
    def losses(*units):
        disks = "<controller type='scsi' model='virtio-scsi'/>"
        for unit in units:
            qemu_img("create", "-f", "qcow2", file := site.folder / f"{unit}.qcow2", "8M")
            address = f"<address type='drive' controller='0' bus='0' target='0' unit='{unit}'/>" if addressed else ""
            disks += disk(file, f"sd{'abcd'[unit]}' bus='scsi", more=address)
        plan = json.loads(run(site, small(site, disks), "--dry-run", "--json", "--accept-losses").stdout)
        return [loss["meaning"] for loss in plan["losses"]]

    assert losses(0, 1, 2) == []
    assert ["SCSI unit 1" in losses(0, 2, 3)[0], "SCSI unit 2" in losses(0, 2, 3)[1]] == [True, True]


def test_uefi_variables_that_are_not_on_this_machine_are_a_loss(site):
    ovmf = site.old / "usr/share/OVMF"
    uefi = f"""<loader type='pflash'>{ovmf}/OVMF_CODE_4M.ms.fd</loader>
        <nvram template='{ovmf}/OVMF_VARS_4M.ms.fd'>{site.old}/web_VARS.fd</nvram></os>"""
    text = small(site).replace("</os>", uefi)
    assert "web_VARS.fd is not on this machine" in run(site, text, "--dry-run", status=4).stdout
    (site.old / "web_VARS.fd").write_text("entries")
    run(site, text, "--dry-run")


def pci(bus, slot=0, function=0):
    return f"<address type='pci' bus='{bus:#04x}' slot='{slot:#04x}' function='{function:#x}'/>"


def bridges(*each):
    return "".join(f"<controller type='pci' index='{n}' model='{model}'>{at}</controller>" for n, model, at in each)


def test_a_nic_keeps_the_bus_that_the_firmware_numbered_or_else_its_name_is_a_loss(site):
    def bus_and_losses(devices, address=""):
        found = plan(site, small(site, devices + interface(address)))
        return found["spec"]["qemu"]["nics"][0]["pci_bus"], sum("NIC" in each["meaning"] for each in found["losses"])

    port, bridge = "pcie-root-port", "pcie-to-pci-bridge"
    assert bus_and_losses(bridges((1, port, pci(0, 1)), (2, port, pci(0, 1, 1)), (3, bridge, pci(1))), pci(2)) == (3, 0)
    assert bus_and_losses(bridges((1, port, pci(0, 2)), (2, port, pci(0, 1))), pci(2)) == (1, 0)
    assert bus_and_losses(bridges((1, port, ""), (2, port, ""), (3, bridge, "")), pci(2)) == (0, 1)
    assert bus_and_losses("<watchdog model='i6300esb'/>") == (0, 1)


def test_a_later_boot_device_that_the_guest_would_not_try_next_is_a_loss(site):
    def losses(first, second):
        cdrom = f"<disk type='file' device='cdrom'><source file='{site.folder}/seed.iso'/><boot order='1'/></disk>"
        disks = disk(site.folder / "web.qcow2", more=first) + disk(site.folder / "root.qcow2", "vdb", more=second)
        return [what for what in listed(plan(site, small(site, disks + cdrom))["losses"]) if "boot" in what]

    assert losses("<boot order='2'/>", "") == []
    assert losses("", "<boot order='2'/>") == ["devices/disk/boot order='2'"]


def test_emulation_a_balloon_and_the_end_of_a_serial_log_are_losses(site):
    for host in ("host-0", "host-1"):
        site.cluster.set_flag(host, "--qemu", "emulation")
        site.cluster.restart(host)
    devices = "<memballoon model='none'/><serial type='pty'><log file='/var/log/web'/></serial>"
    found = plan(site, small(site, devices).replace("'qemu'", "'kvm'"))
    assert listed(found["losses"]) == ["@type='kvm'", "devices/memballoon model='none'", "devices/serial type='pty'"]


def test_an_empty_drive_a_first_cpu_version_and_a_linked_folder_stop_no_guest(site):
    (site.images / "v2").mkdir()
    (site.images / "current").symlink_to("v2")
    qemu_img("create", "-f", "raw", site.images / "v2/base.raw", "8M")
    overlay(site.images / "web.qcow2", "current/base.raw")
    drive = "<disk type='file' device='cdrom'><source file='' startupPolicy='optional'/></disk>"
    cpu = "<cpu><model>Nehalem-v1</model><feature policy='disable' name='osxsave'/></cpu>"
    run(site, small(site, disk(site.images / "web.qcow2") + drive, cpu), "--accept-losses")
    assert Guest.existing(site.cluster, "web").ask("write 1 11") == "ok"
