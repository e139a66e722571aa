"""Builds the Debian package, unpacks it, and uses what is inside."""

import configparser
import re
import subprocess

import pytest
from support.cluster import REPOSITORY
from support.links import dead_links

SERVICES = ("host", "controller", "store")


def run(*command, **options):
    return subprocess.run(command, capture_output=True, text=True, timeout=600, **options)


def settings_of(root, service):
    unit = configparser.ConfigParser()
    text = (root / f"lib/systemd/system/baton-{service}.service").read_text()
    # Only this key may come twice.
    unit.read_string(re.sub(r"(?s)(\nExecStartPre=.*)\nExecStartPre=", r"\1\nSecondExecStartPre=", text))
    return unit["Service"]


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    """The package's files, with its control files in DEBIAN/."""
    folder = tmp_path_factory.mktemp("package")
    built = run("cpack", "--config", REPOSITORY / "build/CPackConfig.cmake", "-B", folder)
    assert built.returncode == 0, built.stdout + built.stderr
    [package] = folder.glob("baton_*.deb")
    run("dpkg-deb", "--raw-extract", package, folder / "root", check=True)
    return folder / "root"


def test_it_depends_on_its_libraries_and_has_no_file_that_would_replace_the_operators_settings(root):
    assert re.search(r"^Depends:.*libgrpc\+\+", (root / "DEBIAN/control").read_text(), re.M)
    assert not (root / "etc").exists() and not (root / "DEBIAN/conffiles").exists()
    assert {path.stem for path in root.glob("usr/share/baton/*.toml")} == set(SERVICES)
    assert {"postinst", "postrm"} <= {path.name for path in (root / "DEBIAN").iterdir()}


def test_it_carries_the_whole_manual_with_no_dead_link(root):
    folder = root / "usr/share/doc/baton"
    assert {page.name for page in folder.glob("docs/*")} == {page.name for page in REPOSITORY.glob("docs/*")}
    assert not dead_links(folder.rglob("*.md"))


@pytest.mark.parametrize("service", SERVICES)
def test_each_unit_names_a_page_that_is_installed(root, service):
    unit = (root / f"lib/systemd/system/baton-{service}.service").read_text()
    assert (root / re.search(r"^Documentation=file:/(.+)", unit, re.M)[1]).is_file()


def test_systemd_finds_nothing_wrong_with_the_units(root, tmp_path):
    for service in SERVICES:
        unit = tmp_path / f"baton-{service}.service"
        unit.write_text((root / "lib/systemd/system" / unit.name).read_text().replace("/usr/bin/", f"{root}/usr/bin/"))
        checked = run("systemd-analyze", "verify", "--man=no", "--recursive-errors=no", unit)
        assert (checked.returncode, checked.stderr) == (0, "")


def test_restarting_the_agent_spares_its_vms_and_their_sockets(root):
    service = settings_of(root, "host")
    assert (service["KillMode"], service["RuntimeDirectoryPreserve"]) == ("process", "yes")
    assert f'run-dir = "/run/{service["RuntimeDirectory"]}"' in (root / "usr/share/baton/host.toml").read_text()


def test_vfio_devices_are_prepared_as_root_from_the_agents_own_settings_and_for_its_user(root):
    agent = settings_of(root, "host")
    assert agent["SecondExecStartPre"] == f"-+{agent['ExecStart']} --prepare-vfio {agent['User']}"
    assert agent["LimitMEMLOCK"] == "8M:infinity"


def test_the_agents_unit_lets_it_read_its_interfaces_counters(root):
    # The agent calls getifaddrs, and reads /proc/self/net/dev.
    agent = settings_of(root, "host")
    assert "AF_NETLINK" in agent.get("RestrictAddressFamilies", "AF_NETLINK") and "ProcSubset" not in agent


@pytest.mark.parametrize(
    "available, before, after",
    [
        ("reno cubic bbr dctcp", "reno dctcp", "reno dctcp cubic bbr"),
        ("reno cubic bbr", "bbr reno cubic", "bbr reno cubic"),
        ("reno cubic bbr2", "reno bbr2", "reno bbr2 cubic"),
    ],
)
def test_it_loads_bbr_and_adds_to_the_algorithms_that_are_allowed(root, tmp_path, available, before, after):
    assert "tcp_bbr" in (root / "usr/lib/modules-load.d/baton.conf").read_text().splitlines()
    allowed = tmp_path / "tcp_allowed_congestion_control"
    allowed.write_text(before + "\n")
    (tmp_path / "tcp_available_congestion_control").write_text(available + "\n")
    run(root / settings_of(root, "host")["ExecStartPre"].removeprefix("-+/"), tmp_path, check=True)
    assert allowed.read_text() == after + "\n"


@pytest.mark.parametrize("service", SERVICES)
def test_each_program_accepts_its_configuration_and_asks_only_for_certificates(root, tmp_path, service):
    config = tmp_path / "config.toml"
    config.write_text(
        re.sub(r'"/(etc|var|run)/', rf'"{tmp_path}/\1/', (root / f"usr/share/baton/{service}.toml").read_text())
    )
    started = run(root / f"usr/bin/baton-{service}", "--config", config)
    assert started.returncode != 0 and f"{tmp_path}/etc/baton/" in started.stderr and "baton certs" in started.stderr


def test_its_programs_alone_drain_a_host(root, tmp_path):
    def baton(*arguments):
        done = run(root / "usr/bin/baton", "--dir", tmp_path / "cluster", *arguments)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    try:
        baton("up", "--hosts", "2")
        baton("vm", "create", "web", "--on", "host-0", "--memory", "4MiB", "--devices", "1")
        assert "1 of 1 VM" in baton("drain", "host-0")
    finally:
        baton("down")
