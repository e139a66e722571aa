"""No fault. A VM asks for a day's notice, and an operator has queued a migration of it, which waits for that. A drain of its host
with --time-limit 3s never ends: it waits for the queued migration, and so would `baton drain`, for a day. It should end as
incomplete after 3 s. With --control no migration is queued."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL
from rig.site_events import SMALL
from rig.maintained_fleet import Maintained


def main():
    with Maintained("--hosts", 3) as c:
        c.run("vm", "create", "db", "--on", "host-0", "--notice", "24h", *SMALL)
        c.run("vm", "create", "web", "--on", "host-0", *SMALL)
        if not CONTROL:
            c.say("migrate", "db", "--no-wait")
        drain = c.in_background("drain", "host-0", "--time-limit", "3s")
        ended = wait(lambda: drain.poll() is not None, 25)
        print(f"exit {drain.poll()}" if ended else "still waiting after 25 s", drain.said()[-500:], sep="\n")
        c.say("drain", "show", c.json("drain", "list")[0]["name"])
        return not ended


finish(main)
