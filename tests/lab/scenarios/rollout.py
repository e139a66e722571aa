"""A rollout reboots every host under a guest that writes. A host that has a guest refuses a reboot by hand."""

from lab import REPOSITORY
from lab.cluster import await_hosts, baton
from lab.commands import until
from lab.guests import SLOW, a_guest, unharmed
from lab.machines import HOSTS, boot_id, on
from lab.scenario import check, gist, say


def main() -> None:
    boots = {boot_id(host) for host in HOSTS}
    with a_guest(24, "host-0", words="fill=4"), unharmed(24):
        until("the agent holds its lock", lambda: "baton-host" in on("host-0", "systemd-inhibit --list").stdout, 120)
        refused = on("host-0", "systemctl reboot --check-inhibitors=yes", check=False)
        assert refused.returncode == 1 and "inhibit" in refused.stdout, refused.stdout
        command = f'{REPOSITORY}/scripts/lab reboot "$BATON_HOST"'
        say(gist(baton("rollout", "start", "reboots", *HOSTS, *SLOW, "--exec", command, timeout=900)))
        await_hosts()
    assert not boots & {boot_id(host) for host in HOSTS}


check(main)
