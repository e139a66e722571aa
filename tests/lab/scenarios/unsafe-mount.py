"""A host whose storage is mounted anew under its agent, as NFSv3 and then soft, takes no guest until that is mended."""

from lab.cluster import MOUNT, baton
from lab.commands import until
from lab.guests import SLOW, a_guest, show
from lab.machines import SERVER, address, on
from lab.scenario import check, gist, say


def remount(options: str) -> None:
    script = f"umount /mnt/baton && mount -o {options} {address(SERVER)}:/srv/baton /mnt/baton"
    until("it is mounted anew", lambda: on("host-1", script, check=False).returncode == 0, 30)


def refusal() -> str:
    return str(show("host", "host-1")["storage"].get("refusal", ""))


def main() -> None:
    with a_guest(35, "host-0") as name:
        for options, word in (("vers=3,hard", "vers=3"), ("vers=4.2,soft", "soft")):
            remount(options)
            moved = baton("migrate", name, "--to", "host-1", *SLOW, check=False)
            say(gist(moved))
            assert moved.returncode != 0
            until("the host says why", lambda: f"with {word}," in refusal(), 30)
        remount(MOUNT)
        until("it takes guests again", lambda: not refusal(), 30)
        baton("migrate", name, "--to", "host-1", *SLOW, timeout=400)


check(main)
