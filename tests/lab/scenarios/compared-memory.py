"""A busy guest with two vCPUs has its memory compared. It moves with no attempt lost to that. Then a page changes on the
source behind KVM's back, and the migration names that page."""

from lab.cluster import baton
from lab.commands import until
from lab.guests import ORDINARY_LOAD, SLOW, a_guest, show, unharmed
from lab.machines import HOSTS, on
from lab.scenario import check, gist, say

# Linux never uses the first page.
SCRIBBLE = """import glob, itertools, os, time
files = [fd for fd in glob.glob("/proc/[0-9]*/fd/*") if "guest-memory" in os.path.realpath(fd)]
with open(files[0], "r+b", buffering=0) as memory:
    for number in itertools.count():
        os.pwrite(memory.fileno(), number.to_bytes(8, "little"), 0xFF0)
        time.sleep(0.1)"""


def mismatches() -> int:
    return sum(on(host, "journalctl -u baton-host").stdout.count("checksum_mismatch") for host in HOSTS)


def main() -> None:
    with a_guest(28, "host-0", "--compare-memory", "--vcpus", "2", words=ORDINARY_LOAD) as name, unharmed(28):
        for host in ("host-1", "host-2", "host-0"):
            say(gist(baton("migrate", name, "--to", host, *SLOW, timeout=400)))
        assert mismatches() == 0

        on("host-0", f"systemd-run --unit scribble python3 -c '{SCRIBBLE}'")
        baton("migrate", name, "--to", "host-1", *SLOW, "--no-wait")
        until("the migration has ended", lambda: show("migration", name)["state"] in ("FAILED", "COMPLETED"), 400)
        say(shown := baton("migration", "show", name).stdout)
        assert show("vm", name)["host"] == "host-0"
        assert "differs from the source's in the page at 0x0" in " ".join(shown.split())
        assert "network cards" not in shown


check(main)
