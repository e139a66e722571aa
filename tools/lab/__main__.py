"""The command line of scripts/lab."""

import argparse
import sys
from pathlib import Path

from . import RUN, LabError, cluster, lifecycle, machines, namespaces, runner
from .commands import each
from .image import SYSTEMS


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser("scripts/lab", description="Emulated hosts with KVM and NFS. See docs/lab.md.")
    verbs = top.add_subparsers(dest="verb", required=True, metavar="COMMAND")

    def verb(name: str, does: str) -> argparse.ArgumentParser:
        return verbs.add_parser(name, help=does, description=does)

    test = verb("test", "Build the lab, and run each scenario in a fresh one")
    test.add_argument("names", nargs="*", metavar="SCENARIO", help="by default, all those of tests/lab")
    test.add_argument("-j", "--jobs", type=int, default=runner.labs_that_fit(), help="how many labs at once")
    test.add_argument("--times", type=int, default=1, help="how often to run each")
    test.add_argument("--control", action="store_true", help="run only the incidents, without their triggers")
    build = verb("build", "Build Baton's packages, and the machines' disks")
    up = verb("up", "Build, and start a lab")
    for command in (test, build, up):
        systems = f"{', '.join(SYSTEMS)}; or three of those, with commas between"
        command.add_argument("--hosts", default="debian-12", metavar="SYSTEM", help=systems)
    for command in (test, up):
        command.add_argument("--no-build", action="store_true", help="use the packages that were built last")
    verb("down", "End the lab, and keep its logs")

    verb("run", "Run a command in the lab, as its operator").add_argument("words", nargs=argparse.REMAINDER)
    ssh = verb("ssh", "Run a command on a machine, as root")
    switches = [verb("off", "Cut a machine's power"), verb("on", "Restore it"), verb("reboot", "Reboot a machine")]
    for command in (ssh, *switches):
        command.add_argument("machine", choices=machines.NUMBERS)
    ssh.add_argument("words", nargs=argparse.REMAINDER)
    verb("mount", "Mount the storage anew on every host").add_argument("options", help=f"such as {cluster.MOUNT}")
    verb("install", "Upgrade every host to a package").add_argument("package", type=Path)
    # For the lab's own use, inside it.
    verbs.add_parser("start")
    verbs.add_parser("outlet")
    return top


def act_as_fence_agent() -> int:
    options = dict(line.strip().split("=", 1) for line in sys.stdin if "=" in line)
    if options.get("plug") not in machines.NUMBERS:
        raise LabError("there is no such outlet")
    if options.get("action") == "off":
        machines.power_off(options["plug"])
        return 0
    is_on = machines.emulator_of(options["plug"]) is not None
    print("Status:", "ON" if is_on else "OFF")
    return 0 if is_on else 2


def act_inside(options: argparse.Namespace) -> int:
    match options.verb:
        case "start":
            cluster.start()
            print(f"The lab is up. Its consoles and logs are in {RUN}.")
        case "off":
            machines.power_off(options.machine)
        case "on":
            machines.power_on(options.machine)
            machines.await_boot(options.machine)
        case "reboot":
            machines.reboot(options.machine)
        case "mount":
            cluster.remount(options.options)
        case "install":
            each(lambda host: cluster.install(host, options.package), machines.HOSTS)
        case "outlet":
            return act_as_fence_agent()
    return 0


def main() -> int:
    options = parser().parse_args()
    this_program = [sys.executable, "-m", "lab"]
    match options.verb:
        case "test":
            scenarios = runner.choose(options.names, options.hosts, options.control)
            if not options.no_build:
                lifecycle.build({name for each in scenarios for name in lifecycle.parse_systems(each.hosts)})
            return runner.run_all(scenarios * options.times, options.jobs)
        case "build":
            lifecycle.build(set(lifecycle.parse_systems(options.hosts)))
        case "up":
            systems = lifecycle.parse_systems(options.hosts)
            lifecycle.require_means()
            if not options.no_build:
                lifecycle.build(set(systems))
            lifecycle.lay_out(systems)
            namespaces.create()
            namespaces.become([*this_program, "start"])
        case "down":
            lifecycle.down()
        case "run":
            namespaces.become(options.words or ["bash"])
        case "ssh":
            namespaces.become(machines.ssh_command(options.machine) + options.words)
        case _ if namespaces.is_inside():
            return act_inside(options)
        case _:
            namespaces.become(this_program + sys.argv[1:])
    return 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except LabError as error:
        sys.exit(f"scripts/lab: {error}")
