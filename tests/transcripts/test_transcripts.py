"""A real host answers the golden transcripts, byte for byte."""

import contextlib
import re
import socket
import ssl
from pathlib import Path

import pytest
from legacy_peer.wire import tls
from support.certificates import issue
from support.cluster import PATIENCE_S


def entries(name):
    """Each frame's direction, connection, text and bytes."""
    text = Path(__file__).with_name(f"{name}.txt").read_text()
    for direction, connection, frame, spelled in re.findall(r"^([<>]) (\d) (.+)\n((?: .+\n)+)", text, re.M):
        spelled = re.sub(r"(\w\w)\*(\d+)", lambda run: run[1] * int(run[2]), spelled)
        yield direction, int(connection), frame, bytes.fromhex(spelled)


@pytest.fixture
def connection(cluster):
    """A function from a connection's number to a file that is connected to host-0, as the host `old`."""
    context = tls(issue(cluster.dir / "certs", "host", "old"), ssl.PROTOCOL_TLS_CLIENT)
    address = tuple(cluster.flag("host-0", "--listen").split(":"))
    files = {}

    def dial_once(number):
        if number not in files:
            with context.wrap_socket(socket.create_connection(address, PATIENCE_S)) as secured:
                files[number] = opened.enter_context(secured.makefile("rwb"))
        return files[number]

    with contextlib.ExitStack() as opened:
        yield dial_once


def play(name, connection):
    """Returns how many answers it compared."""
    compared = 0
    for direction, number, frame, golden in entries(name):
        if direction == ">":
            connection(number).write(golden)
            connection(number).flush()
        elif not frame.startswith("vm:"):
            assert connection(number).read(len(golden)) == golden, frame
            compared += 1
    return compared


@pytest.mark.parametrize("name, answers", [("legacy", 6), ("reusable", 7)])
def test_a_host_keeps_up_a_link_of_either_version(connection, name, answers):
    assert play(name, connection) == answers


def test_a_host_refuses_an_unknown_version_and_closes(connection):
    assert play("unknown-version", connection) == 1
    assert connection(0).read() == b""
