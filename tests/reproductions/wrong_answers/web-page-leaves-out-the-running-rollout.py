"""monitoring.md: the page's first view shows the fleet's rollouts. Rollouts are kept for a day, and the page asks only for the first 100 by name.
After 100 have ended, as with one for each rack, the one that is running is not on the page, and nothing says that there are more.
With --control 99 have ended."""

import shutil

from rig.cluster import finish
from rig.powered_site import CONTROL, Site, within
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from support.api import Api


def main():
    with Site("--hosts", 2) as site:
        # Its notice keeps every rollout from beginning the host.
        site.run("vm", "create", "db", "--on", "host-0", "--memory", "4MiB", "--notice", "1h")
        api = Api(site)
        start = lambda name: api.StartRollout(name=name, selector={"hosts": ["host-0"]}, limits={"max_hosts": 1})
        for number in range(99 if CONTROL else 100):
            api.CancelRollout(name=start(f"firmware-{number}").name)
        start("kernel")
        assert site.json("rollout", "show", "kernel")["state"] == "RUNNING"
        options = webdriver.ChromeOptions()
        for flag in ("headless", "no-sandbox", "no-proxy-server", "ignore-certificate-errors"):
            options.add_argument(f"--{flag}")
        with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as browser:
            browser.get(site.json("web")["link"])
            text = lambda: browser.execute_script("return document.body.innerText")
            assert within(40, lambda: "Rollouts" in text())
            print(text())
            return "kernel" not in text()


finish(main)
