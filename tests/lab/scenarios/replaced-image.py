"""Another host replaces a guest's disk under its name. The guest's move is refused, and it stays where it is."""

from lab.cluster import AS_AGENT, IMAGES, baton
from lab.guests import SLOW, a_guest, ask, show
from lab.machines import on
from lab.scenario import check, gist, say


def main() -> None:
    with a_guest(26, "host-1", words="fill=4") as name:
        assert ask(26, "write 1 1") == "ok"
        on("host-2", f"cd {IMAGES}; {AS_AGENT} sh -c 'cp {name}.qcow2 new; mv new {name}.qcow2'")
        moved = baton("migrate", name, "--to", "host-2", *SLOW, check=False, timeout=400)
        say(gist(moved, 4))
        assert moved.returncode != 0 and f"{name}.qcow2" in moved.stdout
        assert show("vm", name)["host"] == "host-1"
        assert ask(26, "read 1") == "ok 1"


check(main)
