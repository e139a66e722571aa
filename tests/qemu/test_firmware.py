"""No guest boots with firmware that would keep its variables only in memory."""

import shutil
from pathlib import Path

import pytest
from support.real_guests import qemu_img

SHARE = Path("/usr/share")
pytestmark = pytest.mark.skipif(not (SHARE / "OVMF/OVMF_CODE.fd").exists(), reason="needs the OVMF of Debian 12")


def test_firmware_must_be_able_to_save_its_variables(start_cluster, tmp_path):
    cluster = start_cluster("--images", tmp_path, "--hosts", 1)
    cases = [
        ("OVMF/OVMF_CODE_4M.fd", "OVMF_VARS.fd", "", "has 131072 bytes, and not 540672"),
        ("OVMF/OVMF_CODE.fd", "OVMF_VARS_4M.fd", "", "has 540672 bytes, and not 131072"),
        ("ovmf/OVMF.fd", "OVMF_VARS.fd", "", "has variables within it"),
        ("OVMF/OVMF_CODE_4M.fd", "OVMF_VARS_4M.ms.fd", ",secure", "built without SMM"),
        ("OVMF/OVMF_CODE_4M.secboot.fd", "OVMF_VARS_4M.ms.fd", ",secure", None),
        ("OVMF/OVMF_CODE.fd", "OVMF_VARS.fd", "", None),
    ]
    for number, (code, variables, options, why) in enumerate(cases):
        name = f"vm-{number}"
        shutil.copy(SHARE / code, tmp_path / f"{name}.fd")
        shutil.copy(SHARE / "OVMF" / variables, tmp_path / f"{name}.vars")
        qemu_img("create", "-f", "raw", tmp_path / f"{name}.raw", "1M")
        flags = ("--disk", f"{name}.raw", "--uefi", f"{name}.fd,vars={name}.vars{options}", "--memory", "128MiB")
        cluster.run("vm", "create", name, *flags, "--no-wait")
        shown = cluster.await_state("vm", name, "FAILED", "RUNNING")
        assert why in shown["waiting_for"] if why else shown["state"] == "RUNNING"
        cluster.run("vm", "delete", name)

    uefi = f"<loader type='pflash'>{tmp_path}/vm-0.fd</loader><nvram>{tmp_path}/vm-0.vars</nvram>"
    text = f"<domain type='qemu'><name>db</name><memory>131072</memory><os><type>hvm</type>{uefi}</os></domain>"
    assert cases[0][3] in cluster.run("vm", "import", "-", "--dry-run", input=text, status=4).stderr
