"""docs/monitoring.md: a drain's view has the pauses of its migrations. A finished drain is kept for as long as its cordon, and its migrations for an hour
(here, with --keep-finished-s, for 5 s). Its view then says "No VM has switched over yet" beside "Moved 1 of 1". So does any view whose last 1,000
migrations have all failed. With --control, the migration is kept."""

import re
import shutil
import subprocess

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def page(c, drain):
    browser = [
        shutil.which("chromium"),
        "--headless",
        "--no-sandbox",
        "--no-proxy-server",
        "--ignore-certificate-errors",
    ]
    flags = [f"--user-data-dir={c.top}/browser", "--virtual-time-budget=3000", "--dump-dom"]
    link = f"{c.json('web')['link']}&drain={drain}"
    shown = subprocess.run([*browser, *flags, link], capture_output=True, text=True, timeout=60).stdout
    return " ".join(re.sub(r"<[^>]*>", " ", shown).split())


def main():
    with Fleet("--hosts", 2) as c:
        if not CONTROL:
            c.set_flag("controller-0", "--keep-finished-s", "5")
            c.restart("controller-0")
        c.run("vm", "create", "db", "--on", "host-0", *SMALL)
        drain = c.json("drain", "host-0")["name"]
        assert CONTROL or wait(lambda: not c.json("migration", "list"), 30)
        print(text := page(c, drain))
        assert "1 of 1" in text
        return "No VM has switched over yet" in text


finish(main)
