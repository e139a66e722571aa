"""docs/monitoring.md: the first view has "the drains with their time left, their bottleneck and what holds them up". It asks for one page of 50 running
drains, newest first, and takes no notice of the rest. So of 51, as when a script drains each host by itself, the oldest is left out, and nothing says that there are
more. With --control, there are 50."""

import re
import shutil
import subprocess

from rig.cluster import finish
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def page(c):
    browser = [
        shutil.which("chromium"),
        "--headless",
        "--no-sandbox",
        "--no-proxy-server",
        "--ignore-certificate-errors",
    ]
    flags = [f"--user-data-dir={c.top}/browser", "--virtual-time-budget=3000", "--dump-dom"]
    return subprocess.run([*browser, *flags, c.json("web")["link"]], capture_output=True, text=True, timeout=60).stdout


def main():
    with Fleet("--hosts", 3) as c:
        for host in ("host-0", "host-1"):
            c.run("vm", "create", "on-" + host, "--on", host, *SMALL, "--devices", 1, "--load", "100s")
        drains = [c.json("drain", f"host-{i % 2}", "--no-wait")["name"] for i in range(50 if CONTROL else 51)]
        assert len(c.json("drain", "list", "--state", "running")) == len(drains)
        section = re.search(r"<h2>Drains</h2>.*?</section>", page(c), re.DOTALL)[0]
        missing = [drain for drain in drains if drain not in section]
        print(
            f"of {len(drains)} running drains, the page lacks {missing}; it says that there are more:",
            "more" in section,
        )
        return missing and "more" not in section


finish(main)
