"""For incidents on the data path: namespaces of the script's own, slow and distant paths, and what was sent and paused."""

import json
import os
import subprocess
import sys
import time

from rig.cluster import finish, wait


def in_own_network(main):
    """Runs the script again in new network and mount namespaces, and finishes with `main` there."""
    if os.environ.get("IN_OWN_NETWORK") != sys.argv[0]:
        if subprocess.run(["unshare", "--net", "--mount", "true"]).returncode:
            sys.exit(2)
        os.environ["IN_OWN_NETWORK"] = sys.argv[0]
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "up"], check=True)
    finish(main)


def sh(*command):
    return subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True).stdout


def peer_port(c, host):
    return int(c.flag(host, "--listen").rsplit(":", 1)[1])


def count_bytes_toward(c, *hosts):
    """Returns a function that says how many bytes have been sent to those hosts' ports for migrations."""
    sh("iptables", "-N", "toward")
    sh("iptables", "-A", "toward")
    for host in hosts:
        sh("iptables", "-A", "OUTPUT", "-p", "tcp", "--dport", peer_port(c, host), "-j", "toward")
    return lambda: int(sh("iptables", "-nvxL", "toward").splitlines()[2].split()[1])


def bits_per_second(count, seconds):
    began, before = time.monotonic(), count()
    time.sleep(seconds)
    return (count() - before) * 8 / (time.monotonic() - began)


def ending_of(c, vm, seconds):
    assert wait(
        lambda: c.ask("migration", "show", vm).get("state") in ("COMPLETED", "FAILED"), seconds
    ), "it never ended"
    migration = c.ask("migration", "show", vm)
    print(vm, migration["state"], "after", migration["attempts"], "attempts", migration.get("failure", ""))
    return migration


def slow_down_path_to(c, host, rate, queue="20ms"):
    """Only what migrations send to that host. It may be called for one host."""
    sh("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    sh("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:1", "htb", "rate", "100gbit", "quantum", 60000)
    sh("tc", "qdisc", "add", "dev", "lo", "parent", "1:1", "tbf", "rate", rate, "burst", "16k", "latency", queue)
    sh(
        "tc",
        "filter",
        "add",
        "dev",
        "lo",
        "parent",
        "1:",
        "u32",
        "match",
        "ip",
        "dport",
        peer_port(c, host),
        "0xffff",
        "flowid",
        "1:1",
    )


def delay_paths_to(c, hosts, round_trip_ms):
    """A steady distance, with no loss, on the connections that other hosts make to those. Needs baton-delay."""
    delay = subprocess.Popen(
        ["baton-delay", "--delay-ms", str(round_trip_ms / 2), "7"], stdout=subprocess.PIPE, text=True
    )
    c.undo.append(delay.kill)
    assert delay.stdout.readline().startswith("ready")
    for host in hosts:
        for side in ("--dport", "--sport"):
            sh("iptables", "-A", "INPUT", "-p", "tcp", side, peer_port(c, host), "-j", "NFQUEUE", "--queue-num", 7)


def keep_history(c, *hosts):
    """Call it before those hosts have VMs. Returns a function that lists (milliseconds, VM, how it ended) for each pause."""
    for host in hosts:
        c.set_flag(host, "--history", c.top + "/history")
        c.restart(host)
    time.sleep(2)

    def pauses():
        stopped, found = {}, []
        # The last line may be half written.
        lines = open(c.top + "/history").read().split("\n")[:-1]
        for event in sorted(map(json.loads, lines), key=lambda event: event["t"]):
            if event["ev"] == "stop":
                stopped[event["vm"]] = event["t"]
            elif event["ev"] == "run" and event["vm"] in stopped:
                found.append((round(1000 * (event["t_all"] - stopped.pop(event["vm"]))), event["vm"], event["from"]))
        return sorted(found, reverse=True)

    return pauses


def cover_file(c, path, text):
    """Only the script and what it starts see the new text."""
    assert os.environ["IN_OWN_NETWORK"] == sys.argv[0]
    with open(copy := c.top + "/" + os.path.basename(path), "w") as file:
        file.write(text)
    sh("mount", "--bind", copy, path)
