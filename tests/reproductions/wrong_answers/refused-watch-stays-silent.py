"""A viewer may have 64 watches at a controller. One more `baton migration watch` is refused there, and says nothing: it asks the same
controller for ever, although the other one has room, and neither exits nor prints an ending. With --control there are 63."""

from rig.cluster import finish, wait
from rig.lost_records import CONTROL, Fleet
from rig.site_events import SMALL


def main():
    with Fleet("--hosts", 2, "--controller-count", 2) as c:
        c.run("vm", "create", "db", *SMALL)
        c.run("migrate", "db")
        watch = c.channel("viewer-local").unary_stream("/baton.v1.Baton/WatchMigrations")
        others = [watch(b"") for _ in range(63 if CONTROL else 64)]
        assert all(next(each) for each in others)

        access = ("--controllers", ",".join(c.state()["controllers"]), "--certs", c.dir + "/certs/viewer-local")
        command = c.in_background(*access, "--timeout", "3s", "migration", "watch", "--state", "completed")
        name = c.json("migrate", "db")["name"]
        gave_up = wait(lambda: command.poll() is not None, 15)
        command.kill()
        said = command.communicate()[0]
        print(f"it {'exited' if gave_up else 'still waits'}, and has printed {said!r}")
        return not gave_up and name not in said


finish(main)
