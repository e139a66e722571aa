"""A dry run asks 256 hosts or guests at a time, waits 4 s for each, and stops after 5 s. It takes a drained host that it has not heard from by then
for sound. So whatever is asked after the first second can hang unseen. Here 260 hosts are drained, the file server is slow for 2 s, and the last
host's mount hangs: the dry run says that every VM would move. That breaks "it names each VM if the shared storage fails for its host".
With --control, the file server is not slow, and the dry run names that VM."""

import signal
import threading
import time

from rig.heavy_load import CONTROL, Api, Loaded, all_run, create_vms, pb, tiny_spec
from rig.cluster import finish, wait

OLD = [f"old-{i:03}" for i in range(260)]

TIMED = True
ALONE = True


def main():
    with Loaded("--hosts", 1, "--slots", len(OLD), "--memory", 0) as c:
        (usual_mount, file_server), (bad_mount, bad_client) = c.mount_storage("usual"), c.mount_storage("bad")
        c.add_hosts(OLD[:-1], usual_mount)
        c.add_hosts(OLD[-1:], bad_mount)
        api = Api(c)
        is_ready = lambda host: host.state == pb.Host.UP and bool(host.storage.id) and not host.storage.unconfirmed
        assert wait(lambda: sum(map(is_ready, api.list("ListHosts", pb.ListHostsRequest(), "hosts"))) > len(OLD), 90)
        create_vms(api, [(f"vm-of-{host}", host) for host in OLD], tiny_spec())
        assert wait(lambda: all_run(api), 60), "the VMs do not run"

        def rehearse():
            began, request = time.monotonic(), pb.StartDrainRequest(selector={"racks": ["rack-1"]}, dry_run=True)
            drain = api.call("StartDrain", request)
            why = [(blocker.vm, blocker.failure.detail) for blocker in drain.blockers[:2]]
            print(
                f"After {time.monotonic() - began:.1f} s the dry run finds {drain.vms_blocked} of {drain.vms_total} VMs blocked: {why}"
            )
            return [blocker.vm for blocker in drain.blockers]

        assert rehearse() == []
        print(f"The mount of {OLD[-1]} hangs")
        bad_client.send_signal(signal.SIGSTOP)
        time.sleep(10)
        if not CONTROL:
            file_server.send_signal(signal.SIGSTOP)
            threading.Timer(2, file_server.send_signal, [signal.SIGCONT]).start()
        blocked = rehearse()
        assert c.say("migrate", f"vm-of-{OLD[-1]}", "--timeout", "8s").returncode != 0, "that VM can move"
        return f"vm-of-{OLD[-1]}" not in blocked


finish(main)
