"""A host's agent moves to another account, and adopts a VM that still runs under the first. The next agent is given another
--run-dir. If the host's record now says that all its processes are the new account's, that agent takes the VM's locks for a
stranger's, gets in, and starts the VM again. Only the real user changes here, which is the one that counts."""

from rig.cluster import finish, wait
from rig.site_events import SMALL, Site


def main():
    with Site("--hosts", 1) as c:
        as_root = c.program("host-0")["command"]
        c.set_command("host-0", ["setpriv", "--ruid", "65533", *as_root])
        c.restart_agent("host-0")
        c.run("vm", "create", "db", *SMALL)
        c.set_command("host-0", as_root)
        c.restart_agent("host-0")
        before = c.run_of("host-0")[1]
        c.set_flag("host-0", "--run-dir", c.dir + "/host-0/run2")
        c.restart("host-0")
        is_in = lambda: c.ask("host", "show", "host-0").get("run", before) != before
        assert wait(lambda: is_in() or c.ask("host", "show", "host-0").get("refused_agent"), 60)
        c.say("host", "show", "host-0")
        return is_in()


finish(main)
