"""No device that an operator gives can carry a secret, run a program, or smuggle in an option."""

import pytest
from support.api import Api


@pytest.mark.parametrize(
    "device, message",
    [
        ("fence_ipmilan ip=127.0.0.1 password=hunter2", "credentials file"),
        ("fence_ipmilan ip=127.0.0.1 hunter2", "AGENT KEY=VALUE"),
        ("fence_ipmilan ip=127.0.0.1 ipmitool_path=/bin/true", "only these options"),
        ("fence_ipmilan ip=127.0.0.1 action=reboot", "only these options"),
        ("fence_apc ip=127.0.0.1 plug=1 missing_as_off=1 trusted", "only these options"),
        ("fence_apc ip=127.0.0.1 plug=1,2 trusted", "the value of plug"),
        ("fence_ipmilan ip=-v", "the value of ip"),
        ("fence_apc ip=127.0.0.1 plug=1", "mark it as trusted"),
        ("fence_idrac ip=127.0.0.1 plug=1 trusted", "only an outlet"),
        ("fence_ilo4 ip=127.0.0.1 plug=1 trusted", "only an outlet"),
        ("fence_redfish ip=127.0.0.1", "systems_uri"),
        ("../bin/fence_x ip=127.0.0.1 trusted", "with no path"),
        ("fence_ipmilan ip=127.0.0.1 credentials=../key", "with no path"),
        ("fence_ipmilan lanplus=1", "needs the option ip"),
    ],
)
def test_a_bad_device_is_refused(shared_cluster, device, message):
    said = shared_cluster.run("fencing", "devices", "host-0", device, status=2).stderr
    assert message in said and "hunter2" not in said


@pytest.mark.parametrize("value", ["127.0.0.1\naction=off", "127.0.0.1 -p 9", ""])
def test_the_api_takes_no_value_that_is_more_or_less_than_one_word(shared_cluster, value):
    host = {"name": "host-0", "methods": [{"devices": [{"agent": "fence_ipmilan", "options": {"ip": value}}]}]}
    assert Api(shared_cluster).refusal("SetPowerDevices", hosts=[host])[0] == "INVALID_ARGUMENT"


def test_a_cluster_with_no_device_has_no_beats(shared_cluster):
    assert shared_cluster.json("fencing", "show")["hosts_with_devices"] == 0
    assert not [command for command in shared_cluster.processes().values() if command[0].endswith("baton-beat")]
    assert not (shared_cluster.dir / "storage/beats").exists()
