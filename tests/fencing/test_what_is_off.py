"""Only a device's own "off" is off. The real agents are run here, with tools that stand in for the device."""

import pytest
from fencing.test_secrets import pytestmark, start_call

__all__ = ["pytestmark"]

NO_INSTANCE = "No Such Instance currently exists at this OID"
TRIPP_LITE = ".1.3.6.1.4.1.850.1"


def reading(folder, agent, value, model=""):
    """The first letter of baton-power's answer."""
    (folder / "snmpget").write_text(f'#!/bin/sh\nfor oid; do :; done\necho "$oid {value}"\n')
    (folder / "snmpwalk").write_text(f"#!/bin/sh\necho '.1.3.6.1.2.1.1.2.0 {model or '.1.3'}'\n")
    for tool in ("snmpget", "snmpwalk"):
        (folder / tool).chmod(0o755)
    return start_call(folder, agent, "community=private", "plug=1", "shell_timeout=100").communicate()[0][0]


@pytest.mark.parametrize(
    "agent, model, on, off",
    [
        ("fence_apc_snmp", "", 1, 2),
        ("fence_apc_snmp", ".1.3.6.1.4.1.318.1.3.4.5", 1, 2),
        ("fence_tripplite_snmp", TRIPP_LITE, 2, 1),
        ("fence_tripplite_snmp", TRIPP_LITE + ".1.1", 2, 1),
        ("fence_emerson", "", 2, 1),
        ("fence_ibmblade", "", 1, 0),
        ("fence_intelmodular", "", 2, 0),
        ("fence_ipdu", "", 1, 0),
    ],
)
def test_an_outlet_is_off_only_if_its_device_says_that(tmp_path, agent, model, on, off):
    (other,) = {0, 1, 2} - {on, off}
    answers = [reading(tmp_path, agent, value, model) for value in (on, off, other, NO_INSTANCE)]
    assert "".join(answers) == "10??"


@pytest.mark.parametrize(
    "agent, why",
    [
        ("fence_ifmib", "only closes a port"),
        ("fence_crosslink", "does not read the machine's power"),
        ("fence_vmware_rest", "only suspended"),
        ("fence_virsh", "any state that it does not know"),
        ("fence_wti", "of a group"),
    ],
)
def test_an_agent_that_cannot_be_believed_is_refused_and_a_stored_one_is_not_run(shared_cluster, tmp_path, agent, why):
    device = f"{agent} ip=127.0.0.1 plug=rack trusted"
    assert why in shared_cluster.run("fencing", "devices", "host-0", device, "--no-wait", status=2).stderr
    assert why in start_call(tmp_path, agent, "", "plug=rack").communicate()[0]
