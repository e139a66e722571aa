"""What the command line does without a cluster: help, mistakes, certificates and completion."""

import json
import re
import shlex
import stat
import subprocess

import pytest
from support.cluster import PROGRAMS, baton, environment

NOBODY = ("--controllers", "127.0.0.1:1", "--insecure", "--timeout", "0")


def help_pages(*command):
    page = baton(*command, "--help").stdout
    yield command, page
    for inner in re.findall(r"^  (\S+)", "".join(re.findall(r"Commands:\n(.*?)\n\n", page, re.S)), re.M):
        yield from help_pages(*command, inner)


def test_every_command_has_examples_that_it_accepts(tmp_path):
    pages = dict(help_pages())
    assert ("migration", "explain") in pages
    for command, page in pages.items():
        assert "Examples:" in page, command
        # The others would really start a cluster, or write certificates.
        for example in re.findall(r"^  baton ((?:host|rack|vm|drain|rollout|migrat|audit).*?)(?:  |$)", page, re.M):
            done = baton(*NOBODY, "--dir", tmp_path, *shlex.split(example), status=None, cwd=PROGRAMS.parents[1])
            assert "--help" not in done.stderr and done.returncode in (3, 5), (example, done.stderr)


@pytest.mark.parametrize(
    "arguments, message",
    [
        ("frobnicate", "'frobnicate' is not expected"),
        ("migrate web --deadline 30", "'30' is not a duration"),
        ("vm create web --memory lots", "'lots' is not a size"),
        ("vm create web --load 1s", "--devices"),
        ("vm create --file missing.toml", "missing.toml"),
        ("vm list --state asleep", "running"),
        ("drain", "say which hosts"),
        ("drain --label gpu", "KEY=VALUE"),
        ("drain list --parallel 2", "--parallel"),
        ("host fence host-0", "--powered-off"),
        ("host fence host-0 --powered-off", "--run"),
        ("vm recover web --earlier-journal", "--etag"),
        ("vm recover --all --etag seen", "--etag"),
        ("vm write web 1 0x10", "0x10"),
        ("drain host-0 --parallel 1e3", "1e3"),
        ("host set host-0", "say what to change"),
        ("host set --cap 1Gbit/s", "say which hosts"),
        ("rack set rack-0 --uplink-rate 100", "'100' is not a rate"),
        ("migration set web", "say what to change"),
    ],
)
def test_a_mistake_exits_2_and_says_what_is_wanted(arguments, message):
    done = baton(*NOBODY, *arguments.split(), status=2)
    assert message in done.stderr and not done.stdout


def test_tls_is_never_off_by_oversight():
    assert "--certs" in baton("--controllers", "127.0.0.1:1", "host", "list", status=2).stderr


def test_without_a_cluster_it_says_how_to_start_one(tmp_path):
    assert "baton up" in baton("host", "list", env={"XDG_STATE_HOME": str(tmp_path)}, status=3).stderr


def test_an_unanswered_change_exits_5_with_the_key_to_repeat_it_by():
    said = baton(*NOBODY, "drain", "host-0", "--etag", "seen", status=5).stderr
    assert re.search(r"add --etag seen --idempotency-key \w{24}", said)


def test_a_change_that_could_read_nothing_exits_5_and_says_that_it_sent_nothing():
    said = baton(*NOBODY, "drain", "host-0", status=5).stderr
    assert "sent no change" in said and "safely" not in said


def test_up_refuses_a_directory_that_holds_other_files(tmp_path):
    (tmp_path / "precious").touch()
    baton("up", "--dir", tmp_path, status=4)
    baton("down", "--dir", tmp_path, status=3)
    assert [path.name for path in tmp_path.iterdir()] == ["precious"]


def test_certs_reads_names_from_standard_input_and_keeps_keys_private(tmp_path):
    issued = json.loads(baton("certs", "--json", "--dir", tmp_path, "--role", "host", input="a\nb\n").stdout)
    assert issued == [str(tmp_path / "host-a"), str(tmp_path / "host-b")]
    assert stat.S_IMODE((tmp_path / "host-b/tls.key").stat().st_mode) == 0o600


@pytest.mark.parametrize(
    "saved, cause",
    [
        ("# ours\n10.0.0.1\ta a.example.org\n10.0.0.2\tb\n", "line 2, '10.0.0.1\\ta a.example.org', has several words"),
        ("10.0.0.1 a\n", "10.0.0.1 is an address among names"),
        ("name,rack\r\na,r1\r\n", "line 1, 'name,rack', has several words"),
        ("name,rack\ra,r1\r", "line 1, 'name,rack', has several words"),
        ("\ufeffHostname\r\na\r\n", "looks like a heading"),
        ("a\0\n\0", "not UTF-8"),
    ],
)
def test_certs_refuses_a_table_or_a_hosts_file_and_issues_nothing(tmp_path, saved, cause):
    certs = ("certs", "--dir", tmp_path, "--role", "host")
    assert cause in baton(*certs, input=saved, status=2).stderr
    assert "\0" in saved or cause in baton(*certs, saved, status=2).stderr
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("saved", ["a b", "a, b\n", "a,\r\n\r\nb,\r\n"])
def test_certs_takes_one_line_of_names_or_one_column(tmp_path, saved):
    baton("certs", "--dir", tmp_path, "--role", "host", input=saved)
    assert sorted(path.name for path in tmp_path.glob("host-*")) == ["host-a", "host-b"]


def test_certs_refuses_a_name_that_would_leave_its_directory(tmp_path):
    baton("certs", "--dir", tmp_path, "--role", "host", "a", "../../b", status=2)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    "line, words",
    [
        ("baton migr", "migrate migration"),
        ("baton migration e", "explain"),
        ("baton drain --per", "--per-host --per-rack"),
    ],
)
def test_bash_completes_commands_and_flags(line, words):
    script = 'source <(baton completion); COMP_LINE=$0 COMP_POINT=${#0} _baton baton; echo "${COMPREPLY[@]}"'
    done = subprocess.run(["/bin/bash", "-c", script, line], env=environment(PATH=str(PROGRAMS)), capture_output=True)
    assert sorted(done.stdout.decode().split()) == words.split()
