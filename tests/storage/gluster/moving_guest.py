"""A real guest moves between hosts whose mounts give its disk different device numbers, and only onto that disk."""

import os
import shutil

from gluster_rig import MOUNTS, TOP, FleetOnGluster

MIGRATE = ("migrate", "db", "--pause-budget", "20s", "--deadline", "5m")

(TOP / "unused").mkdir()
with FleetOnGluster("--images", TOP / "unused") as fleet:
    images = MOUNTS[-1] / "images"
    images.mkdir()
    (images / "db.raw").write_bytes(bytes(2**20))
    fleet.run("vm", "create", "db", "--disk", "db.raw", "--memory", "32MiB", timeout=200)
    fleet.run(*MIGRATE, timeout=300)

    os.link(images / "db.raw", images / "kept.raw")
    thief = fleet.run("vm", "create", "thief", "--disk", "kept.raw", "--memory", "32MiB", check=False, timeout=200)
    assert "belongs to VM db" in thief.stdout + thief.stderr
    fleet.run("vm", "delete", "thief")

    os.rename(shutil.copy(images / "db.raw", images / "copy.raw"), images / "db.raw")
    assert "no longer the file" in fleet.run(*MIGRATE, check=False, timeout=300).stdout
    os.rename(images / "kept.raw", images / "db.raw")
    fleet.run(*MIGRATE, timeout=300)

    # These files have no times of creation. A renamed disk is still known, and a reused inode misleads nobody.
    fleet.run("vm", "delete", "db")
    os.rename(images / "db.raw", images / "renamed.raw")
    thief = fleet.run("vm", "create", "thief", "--disk", "renamed.raw", "--memory", "32MiB", check=False, timeout=200)
    assert "belongs to VM db" in thief.stdout + thief.stderr
    (images / "new.raw").write_bytes(bytes(2**20))
    (images / f".files/{(images / 'new.raw').stat().st_ino}-0").symlink_to("raw:db.raw")
    fleet.run("vm", "create", "new", "--disk", "new.raw", "--memory", "32MiB", timeout=200)
