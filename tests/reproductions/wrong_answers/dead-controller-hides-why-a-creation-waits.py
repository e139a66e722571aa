"""Two hosts of three are off, and so is one controller of two. A creation waits for the voters, and the controller
that runs would say so after 3.5 s. But the command allows a try more than 2 s only after a round whose last try ran out of time, and
the dead controller refuses at once. So it says that no controller answered. With --control both controllers run."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 3, "--controller-count", 2) as c:
        for name in ("controller-0", "controller-1"):
            c.stop(name)
        for host in ("host-1", "host-2"):
            c.power_off(host)
        c.start("controller-0", *(["controller-1"] if CONTROL else []))
        assert wait(lambda: c.ask("cluster", "show").get("hosts_awaited"), 30), "no host is awaited"
        done = c.run("vm", "create", "web", *SMALL, check=False)
        print(f"$ baton vm create web   -> exit {done.returncode}\n{done.stderr}")
        return done.returncode != 0 and "too few hosts" not in done.stderr


finish(main)
