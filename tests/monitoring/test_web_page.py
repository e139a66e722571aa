"""The web page of a real cluster, in a real Chromium. With BATON_SCREENSHOTS=DIR, each view is saved there."""

import base64
import contextlib
import hashlib
import os
import shutil
import socket
import subprocess
from pathlib import Path

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from support.cluster import SMALL, eventually
from support.zone import Zone


class Page:
    def __init__(self, browser):
        self.browser = browser

    def open(self, link, expected):
        """Returns its text, once that includes `expected`."""
        self.browser.get(link)
        return self.wait_for(expected)

    def wait_for(self, expected):
        return eventually(lambda: expected in (text := self.each("body", "innerText")[0]) and text, repr(expected))

    def each(self, selector, expression="tagName"):
        """Looks in one step, since the page may replace an element at any time."""
        script = f"return [...document.querySelectorAll(arguments[0])].map(e => e.{expression})"
        return self.browser.execute_script(script, selector)

    def click(self, selector):
        assert self.each(selector, "click()")

    def screenshot(self, name):
        if directory := os.environ.get("BATON_SCREENSHOTS"):
            self.browser.set_window_size(1200, 2000)
            picture = self.browser.find_element("tag name", "body").screenshot_as_png
            Path(directory, f"{name}.png").write_bytes(picture)


def key_pin(certificates):
    command = ["openssl", "pkey", "-in", certificates / "tls.key", "-pubout", "-outform", "der"]
    return base64.b64encode(hashlib.sha256(subprocess.check_output(command)).digest()).decode()


@pytest.fixture
def page(eventful):
    with page_of(eventful) as opened:
        yield opened


@contextlib.contextmanager
def page_of(cluster, server="certs/controller-controller-0"):
    try:
        socket.gethostbyname("localhost")
    except socket.gaierror:
        pytest.skip("Selenium reaches its driver at localhost, which /etc/hosts lacks")
    options = webdriver.ChromeOptions()
    pin = key_pin(cluster.dir / server)
    for flag in ("headless", "no-sandbox", "no-proxy-server", f"ignore-certificate-errors-spki-list={pin}"):
        options.add_argument(f"--{flag}")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as browser:
        yield Page(browser)
        assert not [line for line in browser.get_log("browser") if line["source"] != "network"]


@pytest.fixture
def link(eventful):
    return eventful.json("web", "--certs", eventful.viewer)["link"]


def test_without_a_pass_it_shows_nothing_and_says_how_to_get_one(page, link):
    assert "host-0" not in page.open(link.split("#")[0], "baton web")


def test_the_pass_leaves_the_address_and_survives_a_reload(page, link):
    page.open(link, "Drains")
    assert "pass" not in page.browser.current_url
    page.browser.refresh()
    page.wait_for("Drains")


def test_the_fleet_view_shows_drains_and_pauses_against_the_budget(page, link):
    text = page.open(link, "Drains")
    assert "4 of 5" in text and "trainer-0, stalled" in text
    assert len(page.each("svg circle")) == 4 and len(page.each("svg .limit")) == 1
    page.screenshot("fleet")


def test_a_drain_says_what_blocks_it_and_what_would_help(page, link, eventful):
    page.open(link, "Drains")
    page.click("a[href^='#drain=']")
    failure = eventful.finished["blockers"][0]["failure"]
    text = page.wait_for("Drain of host-0")
    assert failure["detail"] in text and failure["advice"] in text
    assert len(page.each("progress")) == 1, "only the drain has a bar, and its failed migration has none"
    page.screenshot("drain")


def test_failed_migrations_are_shown_though_the_first_page_has_none(page, link):
    """As behind 10,000 newer migrations. Every name sorts between the two tokens."""
    page.open(link, "Failed")
    script = """
        const [token, done] = arguments;
        const headers = { Authorization: `Bearer ${localStorage.getItem("pass")}` };
        const get = async (what, query = {}) =>
          what === "migrations" && !query.token
            ? { migrations: [], next_page_token: token }
            : (await fetch(`api/${what}?${new URLSearchParams(query)}`, { headers })).json();
        import("./views.js")
          .then(({ fleetView }) => fleetView(get))
          .then((parts) => done(parts.flat(3).some((part) => part?.textContent?.startsWith("Failed"))));
    """
    assert page.browser.execute_async_script(script, "z")
    assert not page.browser.execute_async_script(script, "a")


def test_a_drain_that_left_a_vm_behind_is_not_shown_as_a_success(page, link):
    text = page.open(link, "Cordoned hosts")
    assert page.each(".state.bad", "innerText")[:2] == ["incomplete", "not safe"]
    assert "80%" in text and "it holds VM trainer-0" in text and "by operator:local: drain" in text


def test_each_cordon_is_shown_with_its_owner_and_its_reason_as_text(page, link, eventful):
    name = eventful.json("host", "cordon", "host-0", "--reason", "<b>new disks</b>")["name"]
    page.open(link, f"{name} by operator:local: <b>new disks</b>")
    page.screenshot("cordons")
    eventful.run("host", "uncordon", "--cordon", name)


def test_a_livelock_shows_as_lanes_that_are_never_all_answered(page, link, eventful):
    page.open(link, "Migrations under way")
    page.click(f"a[href='#migration={eventful.livelock}']")
    page.wait_for("Devices")
    for device in range(12):
        marks = " ".join(page.each(f"[data-device='{device}'] title", "textContent"))
        assert "regrew" in marks and "request" in marks and "fresh answer" in marks
        assert len(page.each(f"[data-device='{device}'] .span")) > 1
    assert len(page.each("#gate .span")) == 1
    assert page.each("polyline", "points.length")[0] > 3
    page.screenshot("livelock")


def test_it_follows_the_cluster_without_a_reload(page, link, eventful):
    page.open(link, "VMs\n5")
    eventful.run("vm", "create", "extra", *SMALL)
    page.wait_for("VMs\n6")
    eventful.run("vm", "delete", "extra")


def test_markup_in_an_address_is_shown_as_text(page, link):
    page.open(link + "&migration=<img id=injected src=x>", "Cannot show this")
    assert not page.each("#injected")


def test_a_capped_drain_names_its_cap_as_the_bottleneck_here_and_on_the_command_line(cluster):
    cluster.run("vm", "create", "web", "--on", "host-0", "--memory", "64MiB")
    drain = cluster.json("drain", "host-0", "--cap", "2Mbit/s", "--deadline", "1h", "--no-wait")["name"]
    named = "the drain's cap of 2 Mbit/s; migrations get"
    eventually(lambda: named in cluster.run("drain", "show", drain).stdout, "the command line to name the cap")
    with page_of(cluster) as page:
        page.open(cluster.json("web")["link"], named)
        page.screenshot("capped-fleet")
        page.click("a[href^='#drain=']")
        page.wait_for(f"Bottleneck: {named}")
        page.screenshot("capped-drain")


def test_an_unrecorded_vm_is_shown_with_what_to_do(cluster):
    cluster.run("vm", "create", "web", "--on", "host-0", *SMALL)
    for name in ("store-0", "controller-0"):
        cluster.crash(name)
    shutil.rmtree(cluster.dir / "store-0/data")
    cluster.run("up")
    with page_of(cluster) as page:
        page.open(cluster.json("web")["link"], "baton vm adopt web --on host-0")


def test_vms_that_are_down_come_first_here_and_show_everywhere_else(start_cluster):
    cluster = start_cluster("--hosts", "3", "--slots", "2")
    cluster.run("vm", "create", "db", "--count", 2, "--on", "host-0", *SMALL)
    cluster.run("vm", "create", "web", "--count", 3, *SMALL)
    run = cluster.json("host", "show", "host-0")["run"]
    cluster.crash("host-0")
    cluster.await_state("host", "host-0", "UNREACHABLE")
    report = cluster.run("host", "fence", "host-0", "--powered-off", "--run", run, "--wait", "10s", status=1).stdout
    (down,) = [vm["name"] for vm in cluster.json("vm", "list", "--down")]
    assert "Still down: 1 of its 2 VMs" in report and down in report and "waiting for room" in report
    assert cluster.json("cluster", "show")["vms_down"] == 1
    cluster.await_metric('baton_vms_down{cause="host_fenced"} 1')
    with page_of(cluster) as page:
        page.open(cluster.json("web")["link"], "1 VM is down")
        assert down in page.each("main > :first-child", "innerText")[0]
        page.screenshot("down")
        cluster.run("vm", "delete", "web-0")
        eventually(lambda: not page.each(".alarm"), "the VM to run again")
    assert cluster.json("vm", "list", "--down") == []


def test_a_rollout_shows_its_hosts_by_rack_and_what_is_blocked(start_cluster):
    cluster = start_cluster()
    cluster.run("vm", "create", "db", "--count", 3, "--group", "db", *SMALL)
    cluster.run("rollout", "start", "kernel", "--all")
    cluster.await_metric('baton_rollout_hosts{state="blocked"} 3')
    with page_of(cluster) as page:
        page.open(cluster.json("web")["link"], "Rollouts")
        page.click("a[href='#rollout=kernel']")
        text = page.wait_for("Hosts by rack")
        assert "0 of 3" in text and text.count("the only room is beside its own group") == 3
        assert all(width > 0 for width in page.each(".racks i.hatched", "offsetWidth") or [0])
        page.screenshot("rollout")


def test_a_zones_page_has_every_cell_and_names_one_that_does_not_answer():
    with Zone("--cells", 2) as zone, page_of(zone, "front/certs/controller-front") as page:
        zone.run("vm", "create", "web", "--on", "host-1", *SMALL)
        zone.run("rollout", "start", "kernel", "--all")
        assert "2 of 2" in page.open(zone.run("web").stdout.strip(), "kernel")
        page.screenshot("zone")
        page.click('a[href="#cell=cell-1&rollout=kernel"]')
        assert "Cell cell-1" in page.wait_for("Hosts by rack")
        page.click("header a")
        with zone.without(1):
            assert "1 of 2" in page.wait_for("A cell does not answer")
            page.screenshot("zone-without-a-cell")
        page.wait_for("2 of 2")
