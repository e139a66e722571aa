"""A crowded fleet has one host's worth of free room, and a rollout has that host out. Another host dies and is fenced, so its VM
(priority 1000) is down until the host in maintenance returns. But as soon as that has, the rollout begins the next host and moves
its running VMs into the room, before the VM that is down looks again; and so on, host after host. The VM that is down should get
the room, and the rollout should wait. It is a race, which the rollout mostly wins, so up to four fleets are tried.
With --control the rollout is paused before the host is reported done."""

from rig.cluster import finish, wait
from rig.everyday import CONTROL, hosts
from rig.maintained_fleet import Maintained


def is_passed_over():
    with Maintained("--hosts", 8, "--memory", "16MiB") as c:
        c.run("vm", "create", "db", "--on", "host-7", "--memory", "16MiB", "--priority", 1000)
        for host in hosts(1, 6):
            c.run("vm", "create", "web-of-" + host, "--count", 2, "--on", host, "--memory", "8MiB")
        c.run("rollout", "start", "kernel", *hosts(0, 6))
        take = lambda: c.run("rollout", "next", "kernel", check=False).stdout.split()
        host, lease = wait(take, 20)
        c.power_off("host-7")
        c.fence("host-7")
        assert c.vms_down() == ["db"]
        if CONTROL:
            c.run("rollout", "pause", "kernel")
        passed_over = 0
        while host != "host-6":
            c.power_off(host)
            c.await_host(host, "UNREACHABLE")
            c.start(host)
            c.run("rollout", "done", "kernel", host, "--lease", lease)
            taken = wait(lambda: take() or c.runners("db"), 20)
            assert taken, c.steps("kernel")
            if c.runners("db"):
                break
            passed_over += 1
            print(f"{host} returned empty, and now runs {c.running_on(host)} of {taken[0]}; down: {c.vms_down()}")
            host, lease = taken
        c.say("vm", "show", "db")
        print(f"db was passed over {passed_over} times")
        return passed_over > 0


finish(lambda: any(is_passed_over() for _ in range(4)))
