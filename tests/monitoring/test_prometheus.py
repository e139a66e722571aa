"""A real Prometheus scrapes a real cluster, with Baton's alert rules."""

import json
import re
import subprocess
import urllib.parse
import urllib.request
from pathlib import Path

import pytest
from support.cluster import REPOSITORY, eventually

RULES = REPOSITORY / "packaging/alerts.yml"
PROGRAMS = ["controller-0", "host-0", "host-1", "host-2"]


def fetch(url):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        return response.read().decode()


@pytest.fixture(scope="module")
def query(eventful, tmp_path_factory):
    """A function from PromQL to the values that it finds."""
    home = tmp_path_factory.mktemp("prometheus")
    targets = [eventful.flag(name, "--metrics") for name in PROGRAMS]
    scrape = {"job_name": "baton", "scrape_interval": "1s", "static_configs": [{"targets": targets}]}
    (home / "prometheus.yml").write_text(json.dumps({"rule_files": [str(RULES)], "scrape_configs": [scrape]}))
    log = home / "log"
    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    with (
        log.open("w") as errors,
        subprocess.Popen([*command, "--web.listen-address=127.0.0.1:0"], cwd=home, stderr=errors) as prometheus,
    ):

        def values(expression):
            answer = json.loads(fetch(f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}"))
            return [float(series["value"][1]) for series in answer["data"]["result"]]

        try:
            eventually(lambda: "ready to receive web requests" in log.read_text(), "Prometheus to start")
            address = eventually(lambda: re.search(r'"Listening on" address=(\S+)', log.read_text()), "its port")[1]
            eventually(lambda: values("sum(up)") == [len(PROGRAMS)], "every program to be scraped")
            yield values
        finally:
            prometheus.kill()


def test_the_metrics_tell_what_happened(query):
    for truth in [
        "baton_migrations_completed_total == 4",
        "baton_pause_seconds_count == 4",
        "baton_guest_loss_seconds_count >= 4",
        "baton_pause_prediction_error_ratio_count == 4",
        'baton_migrations_failed_total{reason="stalled"} >= 1',
        'baton_migrations_failed_total{reason="checksum"} == 0',
        'baton_migrations{state="running"} == 1',
        "baton_regrowths_total > 0",
        "baton_work_left_bytes > 0",
        "baton_drains_incomplete == 1",
        "baton_hosts_cordoned == 1",
        "baton_hosts_safe_to_reboot == 0",
        "baton_handovers_in_doubt == 0",
        'baton_hosts{state="up"} == 3',
        'baton_store_transactions_total{outcome="committed"} > 10',
        'baton_host_acks_total{answer="fresh"} > 12',
    ]:
        eventually(lambda: query(truth), truth)


def test_every_metric_that_an_alert_needs_exists(query):
    for name in set(re.findall(r"\bbaton_\w+", RULES.read_text())):
        assert query(name), name


@pytest.mark.parametrize("program", PROGRAMS[:2])
def test_metrics_pass_promtool_and_name_no_vm_host_or_migration(eventful, program):
    text = fetch(f"http://{eventful.flag(program, '--metrics')}/metrics")
    own = "".join(line for line in text.splitlines(keepends=True) if "baton_" in line)
    subprocess.run(["promtool", "check", "metrics"], input=own, text=True, check=True)
    assert not re.search(f"trainer|web-|host-|{eventful.livelock}", own)


def test_the_alert_rules_pass_promtool_and_fire_only_when_they_should():
    subprocess.run(["promtool", "check", "rules", "--lint-fatal", RULES], check=True)
    subprocess.run(["promtool", "test", "rules", Path(__file__).with_name("alerts_test.yml")], check=True)
