"""Real hosts behind fence_ipmilan and ipmi_sim."""

import os
import shutil
import signal

from support.cluster import SMALL, eventually
from workload.machine.power_panel import PASSWORD


def kinds_of_events(cluster, *flags):
    return [event["kind"] for event in cluster.json("events", *flags)]


def test_a_frozen_host_is_powered_off_and_its_vm_resumes_elsewhere(site):
    cluster = site.cluster
    assert "passed" in site.give("host-0", site.bmc("host-0"))
    site.create_vm("host-0")
    site.freeze("host-0")

    cluster.await_state("host", "host-0", "FENCED")
    assert site.cuts == ["host-0"] and not cluster.processes("host-0")
    assert cluster.read("web", 1) == 11 and cluster.host_of("web") != "host-0"
    failures = [kind for kind in kinds_of_events(cluster, "--host", "host-0", "--failures") if kind != "FENCE_HELD"]
    assert failures[-4:] == ["HOST_UNREACHABLE", "POWER_CUT", "HOST_FENCED", "VM_LOST"]
    assert "vm_lost on host-0" in cluster.run("vm", "show", "web").stdout
    cluster.await_metric("baton_fencing_recent_cuts 1")

    # The cut was confirmed, so nothing keeps the host out.
    assert not cluster.json("host", "show", "host-0")["power"]["cut_pending"]
    site.panel.set_on("host-0")
    cluster.run("up")
    assert cluster.json("host", "show", "host-0")["state"] == "UP" and not cluster.vm_processes("host-0")


def test_a_host_whose_agent_alone_has_died_is_left_on_until_its_guests_stop_too(site):
    cluster = site.cluster
    site.give("host-0", site.outlet("host-0"))
    site.create_vm("host-0")
    cluster.kill("host-0")

    site.await_hold("host-0", "SEEN_ALIVE")
    cluster.await_metric('baton_fencing_hosts_held{reason="seen_alive"} 1')
    assert "its guests are seen to run" in cluster.run("fencing", "show").stdout
    assert not site.cuts and cluster.vm_processes("host-0")

    cluster.crash("host-0")
    site.panel.set_off("host-0")
    cluster.await_state("host", "host-0", "FENCED")
    assert cluster.read("web", 1) == 11


def test_a_host_is_left_on_while_any_process_of_a_vm_runs(site):
    cluster = site.cluster
    site.give("host-0", site.outlet("host-0"))
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL, "--devices", 1)
    # The device's process stands for a QEMU.
    for pid, command in cluster.lasting_processes("host-0").items():
        if command[0].endswith(("baton-host", "baton-vm")):
            os.kill(pid, signal.SIGSTOP)
    site.await_hold("host-0", "SEEN_ALIVE")
    assert not site.cuts
    cluster.crash("host-0")


def test_after_a_cut_that_had_no_effect_the_host_is_neither_fenced_nor_let_in(site):
    cluster = site.cluster
    site.give("host-0", site.outlet("host-0"))
    site.create_vm("host-0")
    site.deaf.add("host-0")
    run = cluster.json("host", "show", "host-0")["run"]
    cluster.crash("host-0")

    site.await_hold("host-0", "POWER_UNKNOWN")
    assert site.cuts
    cluster.start_only("host-0")
    eventually(lambda: "may yet take effect" in cluster.json("host", "show", "host-0")["refused_agent"], "the refusal")
    host = cluster.json("host", "show", "host-0")
    assert (host["state"], host["run"], host["power"]["cut_pending"]) == ("UNREACHABLE", run, True)


def test_a_device_passes_only_if_it_is_the_hosts_and_no_password_is_ever_shown(site, tmp_path):
    cluster = site.cluster
    own = site.bmc("host-0")
    port_of_another = site.panel.start_bmc("another", "127.0.0.1")["options"]["ipport"]
    anothers = f"fence_ipmilan ip=127.0.0.1 ipport={port_of_another} lanplus=1 cipher=3 credentials=bmc"
    said = site.give("host-0", anothers, status=1)
    assert "belongs to another machine" in said

    site.panel.set_off("another")
    said += site.give("host-1", site.outlet("another"), status=1)
    assert "reads off, though the host is up" in said
    site.give("host-1", site.outlet("host-1"))
    assert "host host-1 has the same device" in site.give("host-2", site.outlet("host-1"), status=1)

    # The standard agents repeat an option that they do not know, with its value.
    chatty = cluster.dir / "power/fence_chatty"
    chatty.write_text("#!/bin/sh\necho 'it failed'; grep password >&2; exit 2\n")
    chatty.chmod(0o755)
    (cluster.dir / "power/credentials/pdu").write_text("password=pa55 word\n")
    said += site.give("host-2", "fence_chatty ip=127.0.0.1 credentials=pdu trusted", status=1)
    assert "it failed" in said
    (cluster.dir / "power/credentials/odd").write_text(f"password={PASSWORD}\naction=reboot\n")
    said += site.give("host-0", own.replace("credentials=bmc", "credentials=odd"), status=1)
    assert "line 2 of" in said
    (cluster.dir / "power/credentials/saved").write_text(
        f'\ufeff# IPMI\r\nusername = fence\r\npassword="{PASSWORD}"\r\n'
    )
    said += site.give("host-0", own.replace("credentials=bmc", "credentials=saved"))

    cluster.run("cluster", "backup", tmp_path / "backup")
    said += cluster.run("--json", "host", "list").stdout + cluster.run("events").stdout + cluster.run("audit").stdout
    files = [tmp_path / "backup", *cluster.dir.glob("*/log")]
    assert "pa55" not in said and not [file for file in files if b"pa55" in file.read_bytes()]
    assert not site.cuts


def test_no_fence_agent_outlives_its_controller(site):
    cluster = site.cluster
    stuck = cluster.dir / "power/fence_stuck"
    stuck.write_text("#!/bin/sh\nsleep 600 &\nwait\n")
    stuck.chmod(0o755)
    cluster.run("fencing", "devices", "host-0", "fence_stuck ip=127.0.0.1 trusted", "--no-wait")
    eventually(lambda: ["sleep", "600", ""] in cluster.processes("controller-0").values(), "the agent's child")
    cluster.kill("controller-0", signal.SIGKILL)
    eventually(lambda: not cluster.processes("controller-0"), "the agent to end", within_s=20)


def test_ipmitool_has_no_secret_among_its_arguments(site, tmp_path):
    cluster = site.cluster
    spy = tmp_path / "ipmitool"
    spy.write_text(f'#!/bin/sh\necho "$* [$IPMI_KGKEY]" >>{tmp_path}/calls\nexec {shutil.which("ipmitool")} "$@"\n')
    spy.chmod(0o755)
    cluster.restart("controller-0", environment={"PATH": f"{tmp_path}:{os.environ['PATH']}"})
    bmc = site.bmc("host-0")
    site.give("host-0", bmc)
    calls = (tmp_path / "calls").read_text()
    assert "raw 0x06 0x37" in calls and "power status" in calls and "pa55" not in calls

    # This BMC has no such key, so only the call matters.
    (cluster.dir / "power/credentials/keyed").write_text(f"username=fence\nhexadecimal_kg={b'secret'.hex()}00\n")
    cluster.run("fencing", "devices", "host-0", bmc.replace("=bmc", "=keyed") + " trusted", "--no-wait")
    eventually(lambda: "power status [secret]" in (tmp_path / "calls").read_text(), "a call with the key")
    assert b"secret".hex() not in (tmp_path / "calls").read_text()
