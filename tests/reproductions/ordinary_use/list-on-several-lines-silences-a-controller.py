"""controller.toml has its `store` list on several lines, which is valid TOML and what formatters write. The controller
starts, logs nothing at all, and never serves. (The agent refuses such a list.) With --control the list is on one line."""

from rig.cluster import alive, finish, wait
from rig.everyday import CONTROL, Fleet


def main():
    with Fleet("--hosts", 1) as c:
        member = c.flag("controller-0", "--store")
        store = f'store = ["{member}"]\n' if CONTROL else f'store = [\n  "{member}",\n]\n'
        c.start_from_file("controller-0", store, leave_out=["--store"])
        serves = wait(lambda: c.ask("host", "list"), 20)
        print(
            f"serves: {bool(serves)}; running: {alive(c.program('controller-0')['pid'])}; last logged:",
            c.log("controller-0", "")[-1],
        )
        return not serves


finish(main)
