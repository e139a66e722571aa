"""Ways to make an agent believe that it is on some other machine."""

import shutil

from .cluster import eventually


def describe_machine(root, boot, uuid=None, mac=None):
    """Writes what the kernel would say of a machine, for --machine-root."""
    files = {"proc/sys/kernel/random/boot_id": boot}
    if uuid:
        files["sys/class/dmi/id/product_uuid"] = uuid
    if mac:
        files |= {f"sys/class/net/eth0/{name}": text for name, text in (("address", mac), ("addr_assign_type", "0"))}
        files["sys/class/net/eth0/device/vendor"] = "0x8086"
    shutil.rmtree(root, ignore_errors=True)
    for name, text in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(text + "\n")
    return root


def move_to_machine(cluster, **identifiers):
    """Host-0, which must have no VM yet, is replaced by a machine with these identifiers."""
    root = describe_machine(cluster.dir / "machine", **identifiers)
    cluster.crash("host-0")
    cluster.fence("host-0")
    cluster.start("host-0", "--machine-root", str(root))
    eventually(lambda: cluster.json("host", "show", "host-0")["state"] == "UP", "host-0 to rejoin")
    return root
