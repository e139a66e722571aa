"""Guests write at two fifths of the rate that the store can take, and all is well. The store then stands still for 5 s. From then on each
VM repeats its write every 600 ms, its controller sends every repeat to the store, and each costs a second transaction when it is refused.
Controllers' beats wait in the same line, so they take the store for lost and pass all their hosts to each other, which repeat everything.
Guests still wait over 10 s after the fault; with load=0.6 it does not end. That breaks "once faults have healed, a guest answers within 3 s,
and all work settles". The store's members share one core, so that 7,000 guests are enough; cores=0 lifts that. fault=restart kills
the store's leader instead. It needs 8 idle cores and 10 GiB. With --control, there is no fault."""

import json
import os
import signal
import time

from rig.heavy_load import CONTROL, Api, Loaded, Prober, Writers, all_run, create_vms, option, tiny_spec
from rig.cluster import finish, wait

VMS, CORES, LOAD = option("vms", 7000), option("cores", 1), option("load", 0.4)
HOSTS = VMS // 100

TIMED = True
ALONE = True


def stall(c):
    for member in c.names("store"):
        c.send(member, signal.SIGSTOP)
    time.sleep(5)
    for member in c.names("store"):
        c.send(member, signal.SIGCONT)


def restart_the_leader(c):
    in_use = json.loads(c.log("controller-0", "using a store member")[-1])["address"]
    leader = f"store-{c.flag('controller-0', '--store').split(',').index(in_use)}"
    cores = os.sched_getaffinity(c.program(leader)["pid"])
    c.send(leader, signal.SIGKILL)
    time.sleep(2)
    c.start(leader)
    os.sched_setaffinity(c.program(leader)["pid"], cores)


def main():
    shape = (
        "--hosts",
        HOSTS,
        "--racks",
        12,
        "--slots",
        100,
        "--memory",
        0,
        "--controller-count",
        3,
        "--store-members",
        3,
    )
    with Loaded(*shape) as c:
        # On one core a compaction can be trigger enough, and the control is to have none.
        for member in c.names("store"):
            c.set_flag(member, "--history", "20min")
            served = len(c.log(member, '"serving"'))
            c.restart(member)
            assert wait(lambda: len(c.log(member, '"serving"')) > served, 30), "a member does not rejoin"
        placed = [(f"vm-{i}", f"host-{i % HOSTS}") for i in range(VMS)]
        writers = Writers(c.dir, placed, 1 + VMS // 3000)
        api = Api(c)
        create_vms(api, placed, tiny_spec())
        assert wait(lambda: all_run(api), 120), "the VMs do not run"
        store = [pid for member in c.names("store") for pid in c.processes_of(member)]
        for thread in [thread for pid in store for thread in os.listdir(f"/proc/{pid}/task")] if CORES else []:
            os.sched_setaffinity(int(thread), sorted(os.sched_getaffinity(0))[:CORES])
        prober = Prober(c)

        def look(what, seconds):
            attached = lambda: sum(len(c.log(host, '"attached"')) for host in c.names("host"))
            metrics = lambda: (each for name in c.names("controller") for each in c.metrics(name, 10).items())
            sent = lambda: sum(count for name, count in metrics() if name.startswith("baton_store_transactions_total"))
            transactions, attachments, written = sent(), attached(), writers.total()
            prober.take(), writers.take_longest()
            time.sleep(seconds)
            rate, longest, attachments = (
                (writers.total() - written) / seconds,
                writers.take_longest(),
                attached() - attachments,
            )
            cost = (sent() - transactions) / max(rate * seconds, 1)
            print(
                f"{what:22}{rate:5.0f} writes a second, of {cost:4.1f} transactions each; the longest {longest:4.1f} s;",
                end=" ",
            )
            print(f"{attachments:3} new attachments; {prober.take()}")
            return rate, longest

        # Few enough clients that none waits long, each writing as fast as it can.
        writers.most[0], writers.gap[0] = 400, 0
        look("warming up", 2)
        capacity, _ = look("400 guests, flat out", 5)
        writers.gap[0], writers.most[0] = VMS / (LOAD * capacity), VMS
        look("warming up", 1.5 * writers.gap[0] + 1)
        usual, longest = look(f"a write each {writers.gap[0]:.1f} s", 8)
        assert longest < 3, "the machine is too busy to tell"
        if not CONTROL:
            (restart_the_leader if option("fault", "stall") == "restart" else stall)(c)
        later = [look(f"{10 * n} to {10 * n + 10} s later", 10) for n in range(option("looks", 3))]
        assert not writers.wrong[0], "a guest lost a write"
        return any(longest > 3 for _, longest in later[1:])


finish(main)
