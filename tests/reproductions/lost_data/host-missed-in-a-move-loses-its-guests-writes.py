"""A storage is moved as storage.md says, but one host of three is missed: it stays up, with the original. Nothing says so, and guests start
on both folders. When that host dies, its guest boots on the copy with no warning, and lacks all that it has synced since the move.

It breaks "a host is given no VM if another host does not see what it writes", and "a copy passes for the original, unless a host that has
the original is up as the copy's host starts" (storage.md). The controllers and agents are up throughout, and the mark keeps rising.
One witness that sees a host's run outweighs any that do not, so two hosts with the copy vouch for each other. Only one guest raises the
mark, so nobody learns that another writes to a folder whose mark has fallen behind. With --control no host is missed.
"""

import time

from rig.storages import CONTROL, HOSTS, copy, own_images, restart_agent, say, shown
from rig.cluster import finish, wait
from rig.qemu_guests import cluster_with_images
from support.real_guests import BOOT, Guest, qemu_img


def main():
    with cluster_with_images() as (cluster, images):

        def mount(host, folder):
            (cluster.dir / host / "mnt").unlink(missing_ok=True)
            (cluster.dir / host / "mnt").symlink_to(folder)

        def create(name, host):
            boot = ("--kernel", "kernel", "--initrd", "initrd", "--append", BOOT, "--memory", "128MiB")
            cluster.run("vm", "create", name, "--on", host, "--disk", f"{name}.raw", *boot)
            return Guest.existing(cluster, name)

        for name in ("app", "db"):
            qemu_img("create", images / f"{name}.raw", "8M")
        own_images(cluster, images)
        for host in HOSTS:
            mount(host, cluster.dir / "storage")
            restart_agent(cluster, host, cluster.dir / host / "mnt")
        create("app", "host-0")
        db = create("db", "host-2")
        assert db.ask("write 1 11") == "ok"

        # The four steps.
        for name in ("app", "db"):
            cluster.run("vm", "stop", name, "--force")
        copy(cluster.dir / "storage", cluster.dir / "larger")
        moved = HOSTS if CONTROL else HOSTS[:2]
        for host in moved:
            mount(host, cluster.dir / "larger")
        for host in moved:
            restart_agent(cluster, host)
        for name in ("app", "db"):
            cluster.run("vm", "start", name, "--no-wait")

        runs = lambda name: shown(cluster, "vm", name)["state"] == "RUNNING"
        if not wait(lambda: runs("app") and runs("db"), 30):
            say(cluster, "vm", "list")
            return False
        assert db.ask("write 1 22") == "ok"
        time.sleep(10)
        for command in (("vm", "list"), ("host", "list"), ("cluster", "show"), ("events", "--failures")):
            say(cluster, *command)
        print({folder: (cluster.dir / folder / "images/.mark").stat().st_size for folder in ("storage", "larger")})

        cluster.crash("host-2")
        cluster.fence("host-2")
        restarted = wait(lambda: runs("db") and cluster.host_of("db") != "host-2", 30)
        say(cluster, "vm", "list")
        if not restarted:
            return False
        answer = db.ask("read 1")
        print(f"It synced 22, and reads: {answer}")
        return answer != "ok 22"


finish(main)
