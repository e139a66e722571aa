"""After a move of the storage, one guest needs `baton storage accept`, since its host had died. The others have been started, as storage.md says.
The number that is offered covers those too, so their own marks are no longer compared until they next stop. Later, while the controllers
are away, the folder is copied with `cp -a`; a guest syncs a write; and its host dies. It then boots from that copy with no word, and lacks the write.

It breaks "it boots from no copy that was made while it ran" (storage.md), whose one exception is a snapshot that keeps inodes.
check_marks() skips a guest's own mark if `.accepted` is as high as its number. With --control the accept comes before that guest starts.
"""

import re
import shutil

from rig.cluster import finish, wait
from rig.qemu_guests import cluster_with_images, controllers_of
from rig.storages import CONTROL, copy, own_images, restart_agent, say, shown
from support.real_guests import BOOT, Guest, qemu_img


def main():
    with cluster_with_images() as (cluster, images):
        runs = lambda name: shown(cluster, "vm", name)["state"] == "RUNNING"
        offered = lambda name: re.search(r"--mark (\d+)", shown(cluster, "vm", name).get("waiting_for", ""))
        for name in ("app", "db"):
            qemu_img("create", images / f"{name}.raw", "8M")
        own_images(cluster, images)
        db = Guest(cluster, "db", "--disk", "db.raw")
        boot = ("--kernel", "kernel", "--initrd", "initrd", "--append", BOOT, "--memory", "128MiB")
        cluster.run("vm", "create", "app", "--on", "host-2", "--disk", "app.raw", *boot)
        assert db.ask("write 1 11") == "ok"

        # The move. The host of app dies before that is stopped.
        cluster.run("vm", "stop", "db", "--force")
        cluster.crash("host-2")
        moved, later = cluster.dir / "moved", cluster.dir / "later"
        copy(cluster.dir / "storage", moved)
        for host in ("host-0", "host-1"):
            restart_agent(cluster, host, moved)
        cluster.fence("host-2")
        if not CONTROL:
            cluster.run("vm", "start", "db")
        assert wait(lambda: offered("app"), 40)
        mark = offered("app")[1]
        say(cluster, "storage", "accept", moved, "--mark", mark)
        assert wait(lambda: runs("app"), 40)
        cluster.run("vm", "delete", "app")
        if CONTROL:
            cluster.run("vm", "start", "db")
        assert db.ask("read 1") == "ok 11"

        # Any time later.
        host = cluster.host_of("db")
        for controller in controllers_of(cluster):
            cluster.crash(controller)
        copy(moved, later)
        assert db.ask("write 1 22", host) == "ok"
        for each in ("host-0", "host-1"):
            cluster.crash(each)
        shutil.move(moved, cluster.dir / "original")
        later.rename(moved)
        cluster.start_only(*controllers_of(cluster), "host-0", "host-1")
        for each in ("host-0", "host-1"):
            cluster.await_state("host", each, "UP")
        assert wait(lambda: db.qemu_pids() or offered("db"), 60)
        say(cluster, "vm", "list")
        if not db.qemu_pids():
            return False
        answer = db.ask("read 1")
        print(f"It synced 22, and reads: {answer}")
        return answer != "ok 22"


finish(main)
