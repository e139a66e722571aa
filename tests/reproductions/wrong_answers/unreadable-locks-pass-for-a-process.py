"""An agent's sandbox forbids it to read /proc/locks. It runs well until the store is restored and it has to register again. It is then
refused, since "this machine still has processes of the host that its --run-dir does not lead to". There are none, and nothing that it
advises helps, not even a reboot. With --control the sandbox leaves /proc/locks alone."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL

# Even root may not read that file.
MASK = "true" if CONTROL else "mount --bind /proc/sys/vm/compact_memory /proc/locks"
SANDBOX = ["unshare", "--mount", "sh", "-c", MASK + ' && exec "$@"', "sh"]


def main():
    with Fleet("--hosts", 1) as c:
        c.set_command("host-0", SANDBOX + c.program("host-0")["command"])
        c.restart_agent("host-0")
        c.run("vm", "create", "db", *SMALL)
        c.run("vm", "write", "db", 1, 111)
        c.backup("backup")
        c.power_off("host-0")
        c.restore("backup")
        assert not c.pids("baton-vm") and not c.pids("baton-host")
        c.start("host-0")
        shown = lambda: c.ask("host", "show", "host-0")
        assert wait(lambda: shown().get("state") == "UP" or shown().get("refused_agent"), 60)
        c.say("host", "show", "host-0")
        return "still has processes" in shown().get("refused_agent", "")


finish(main)
