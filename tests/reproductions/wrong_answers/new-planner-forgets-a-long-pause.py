"""A guest is paused for over a second in a handover, and its source's agent is frozen before it can report that. The
migration completes. The controller is restarted, and the source then reports. But only the planner's memory said that a
tally was still to come. So no controller ever counts the migration or its pause, and BatonPauseOverBudget does not fire.
With --control, the controller is not restarted."""

import time
import urllib.request

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

COUNTERS = ("baton_migrations_completed_total", "baton_pauses_over_budget_total")


def main():
    with Fleet("--hosts", 3) as c:

        def counts():
            page = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            text = page.open(f"http://{c.flag('controller-0', '--metrics')}/metrics").read().decode()
            return [float(line.split()[1]) for line in text.splitlines() if line.startswith(COUNTERS)]

        c.allow_holding("host-1")
        c.run("vm", "create", "db", *SMALL, "--on", "host-0")
        source = c.frozen(c.program("host-0")["pid"])
        with c.handover_held("db", "host-1"):
            time.sleep(1)
            source.__enter__()
        try:
            assert wait(lambda: c.ask("migration", "show", "db").get("state") == "COMPLETED", 30)
            time.sleep(2)
            earlier = [0, 0] if CONTROL else counts()
            if not CONTROL:
                c.restart("controller-0")
                assert wait(lambda: c.vm_state("db") == "RUNNING", 30)
        finally:
            source.__exit__(None, None, None)
        c.await_host("host-0", "UP")
        total = lambda: [sum(pair) for pair in zip(earlier, counts())]
        counted = wait(lambda: total() == [1, 1], 15)
        pause = c.json("migration", "show", "db").get("tally", {}).get("pause_us", 0)
        print(f"completed and over budget, by all runs of the controller: {total()}; the recorded pause: {pause} us")
        return not counted


finish(main)
