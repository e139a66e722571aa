"""api.md: a key has one outcome, and cli.md: a command can be repeated with its key and etag. `migration cancel VM` cancels a drain's migration,
and the drain starts another. The very same command then exits with 2, "this idempotency key was used for a different CancelMigration; use a new one",
though its change was made. With --control the command names the migration, not the VM."""

from rig.cluster import finish
from rig.powered_site import CONTROL, Site, within
from support.cluster import SLOW


def main():
    with Site("--hosts", 2) as site:
        site.run("vm", "create", "db", "--on", "host-0", *SLOW)
        site.run("drain", "host-0", "--deadline", "1h", "--no-wait")
        current = lambda: site.json("vm", "show", "db")["migration"]
        first = within(30, current)
        assert first
        cancel = (
            "migration",
            "cancel",
            first if CONTROL else "db",
            "--idempotency-key",
            "k",
            "--etag",
            site.json("cluster", "show")["etag"],
        )
        assert site.say(*cancel).returncode == 0
        assert within(30, lambda: current() not in ("", first))
        return site.say(*cancel).returncode == 2


finish(main)
