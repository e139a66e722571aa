"""A real guest's console, from a machine that has only a certificate."""

import contextlib
import re
import signal
import subprocess

import pytest
from support.api import Api
from support.certificates import issue
from support.cluster import PROGRAMS, environment, eventually
from support.real_guests import PATIENT, Guest, fill_with_images
from support.releases import LAST_RELEASE, needs_release, programs_of
from support.upgrade import command_line_of, upgrade, upgrade_control_plane


@pytest.fixture
def cluster(start_cluster, tmp_path_factory):
    return start_cluster("--images", fill_with_images(tmp_path_factory.mktemp("images")), "--controller-count", 2)


class Session:
    def __init__(self, process, screen):
        self.process, self._screen = process, screen

    def type(self, text):
        self.process.stdin.write(text)
        self.process.stdin.flush()

    def screen(self):
        return self._screen.read_text(errors="replace")

    def await_text(self, text):
        eventually(lambda: text in self.screen() or self.process.poll() is not None, f"the console to show {text}")
        assert text in self.screen()


@contextlib.contextmanager
def attached(cluster, folder, certificates=None):
    folder.mkdir(exist_ok=True)
    access = ("--controllers", ",".join(cluster.controllers), "--certs", certificates or cluster.operator)
    command = [PROGRAMS / "baton", *access, "--timeout", "2m", "vm", "console", "db"]
    elsewhere = environment(HOME=str(folder), XDG_STATE_HOME=str(folder))
    with (
        open(folder / "screen", "w") as screen,
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=screen, stderr=screen, text=True, env=elsewhere) as run,
    ):
        try:
            yield Session(run, folder / "screen")
        finally:
            run.kill()


def test_a_session_follows_its_guest_and_loses_or_repeats_no_byte_either_way(cluster, tmp_path):
    guest = Guest(cluster, "db")
    guest.stat()
    with attached(cluster, tmp_path / "first") as session:
        session.type("stty -echo; echo ready $((6 * 7)); cat\n")
        session.await_text("ready 42")
        typed = 0
        for host in ("host-1", "host-2", "host-0"):
            with cluster.background("migrate", "db", "--to", host, *PATIENT) as move:
                while move.poll() is None:
                    session.type("".join(f"<{number}>\n" for number in range(typed, typed + 100)))
                    typed += 100
                    # Some is always on its way, but a terminal's buffer never overflows.
                    session.await_text(f"<{typed - 100}>")
                assert move.returncode == 0
        session.await_text(f"<{typed - 1}>")
        assert re.findall(r"<(\d+)>", session.screen()) == [str(number) for number in range(typed)]


class RestartIsRefused(AssertionError):
    pass


@pytest.mark.xfail(reason="open bug, and a race: the VM is taken to have changed", raises=RestartIsRefused)
def test_its_history_moves_with_it_and_a_session_outlasts_an_agent_a_controller_and_a_restart(cluster, tmp_path):
    guest = Guest(cluster, "db")
    guest.stat()
    assert guest.succeeds("echo before $((6 * 7))")
    cluster.run("migrate", "db", "--to", "host-1", *PATIENT)
    eventually(lambda: b"before 42" in guest.console_log().read_bytes(), "the new host's log to have it")
    with attached(cluster, tmp_path) as session:
        session.await_text("before 42")
        for number, part in enumerate(("host-1", "controller-0")):
            cluster.restart(part)
            session.type(f"echo after $((1 + {number}))\n")
            session.await_text(f"after {1 + number}")
        restart = ("vm", "restart", "db", "--timeout", "2m")
        if (first := cluster.run(*restart, status=None)).returncode != 0:
            assert "may have changed since you looked" in first.stderr
            cluster.run(*restart)
        session.await_text("has been started again")
        cluster.run("vm", "stop", "db", "--force")
        assert session.process.wait() == 0 and "db has stopped" in session.screen()
    assert "is not running" in cluster.run("vm", "console", "db", input="", status=4).stderr
    if first.returncode != 0:
        raise RestartIsRefused(first.stderr)


def test_commands_that_have_one_key_each_type_all_of_their_input(cluster):
    guest = Guest(cluster, "db")
    guest.stat()
    for number in (1, 2):
        cluster.run("vm", "console", "db", "--idempotency-key", "same", input=f"echo typed $((40 + {number}))\n")
        eventually(lambda: f"typed {40 + number}".encode() in guest.console_log().read_bytes(), "the guest's answer")


def test_only_an_operator_gets_in_and_a_revocation_ends_the_session(cluster, tmp_path):
    Guest(cluster, "db").stat()
    with attached(cluster, tmp_path / "viewer", cluster.viewer) as session:
        assert session.process.wait() != 0 and "operator" in session.screen()
    with attached(cluster, tmp_path / "eve", issue(cluster.dir / "certs", "operator", "eve")) as session:
        session.await_text("built-in shell")
        assert ("operator:eve", "OpenConsole", "db") in [
            (entry.caller, entry.call, entry.subject) for entry in Api(cluster).ListAudit().entries
        ]
        cluster.run("revoke", "operator:eve")
        assert session.process.wait() != 0


def test_a_guest_that_floods_a_session_which_does_not_read_runs_and_moves(cluster):
    guest = Guest(cluster, "db")
    guest.stat()
    api = Api(cluster)
    session = api.OpenConsole(name="db", etag=api.GetVm(name="db").etag).id
    first = api.UseConsole(session=session)
    assert api.refusal("UseConsole", session=session, input=bytes(4097))[0] == "INVALID_ARGUMENT"
    guest.type("yes")
    eventually(lambda: api.UseConsole(session=session).output_offset > 0, "the oldest output to be dropped")
    cluster.run("migrate", "db", *PATIENT)
    moved = api.UseConsole(session=session, stream=first.stream)
    assert moved.stream == first.stream and moved.output_offset > 0 and len(moved.output) == 4096


def test_a_session_ends_well_if_its_guest_is_deleted_and_another_takes_the_name(cluster, tmp_path):
    Guest(cluster, "db").stat()
    with attached(cluster, tmp_path / "session") as session:
        session.type("echo ready $((6 * 7))\n")
        session.await_text("ready 42")
        session.process.send_signal(signal.SIGSTOP)
        cluster.run("vm", "delete", "db")
        Guest(cluster, "db").stat()
        session.process.send_signal(signal.SIGCONT)
        assert session.process.wait(120) == 0, session.screen()


def test_a_session_ends_well_if_its_read_was_refused_as_its_guest_was_being_deleted(cluster, tmp_path):
    Guest(cluster, "db").stat()
    with attached(cluster, tmp_path / "session") as session:
        session.type("echo ready $((6 * 7))\n")
        session.await_text("ready 42")
        # So its read is still open when the deletion begins.
        with cluster.paused(cluster.host_of("db")):
            session.process.send_signal(signal.SIGSTOP)
            api = Api(cluster)
            api.DeleteVm(name="db", etag=api.GetVm(name="db").etag)
        eventually(lambda: not cluster.listing(), "the deletion")
        Guest(cluster, "db").stat()
        session.process.send_signal(signal.SIGCONT)
        assert session.process.wait(120) == 0, session.screen()


@needs_release(LAST_RELEASE)
def test_a_guest_of_the_last_release_has_one_once_it_has_moved(start_cluster, tmp_path):
    with command_line_of(programs_of(LAST_RELEASE)):
        cluster = start_cluster("--images", fill_with_images(tmp_path), "--hosts", 2)
        Guest(cluster, "db").stat()
    upgrade_control_plane(cluster)
    assert "agent is of 0.3.0" in cluster.run("vm", "console", "db", input="", status=4).stderr
    for host in ("host-0", "host-1"):
        upgrade(cluster, host, until="attached")
    assert "process is of 0.3.0" in cluster.run("vm", "console", "db", input="", status=4).stderr
    cluster.run("migrate", "db", *PATIENT)
    with attached(cluster, tmp_path / "session") as session:
        session.type("echo moved $((6 * 7))\n")
        session.await_text("moved 42")
