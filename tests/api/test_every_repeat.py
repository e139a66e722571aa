"""Every call that takes a key is repeated after each later step, as its resource changes and goes."""

import grpc
from support.api import CHANGES, Api
from support.cluster import SLOW, SMALL, eventually
from support.store import restore


class Story:
    def __init__(self, cluster):
        self.api = Api(cluster)
        self.told = []

    def outcome(self, call, fields):
        def definite():
            try:
                return "OK", getattr(self.api, call)(**fields)
            except grpc.RpcError as error:
                return error.code() != grpc.StatusCode.UNAVAILABLE and (error.code().name, error.details())

        return eventually(definite, f"an answer to {call}")

    def __call__(self, call, /, expect="OK", **fields):
        fields = {"idempotency_key": f"key-{len(self.told)}", "etag": self.api.GetCluster().etag} | fields
        if call == "CreateVms":
            fields = {"vms": [fields]}
        if "etags" in fields:
            del fields["etag"]
        status, answer = self.outcome(call, fields)
        assert status == expect, (call, answer)
        self.told.append((call, fields, status))
        self.repeat_all()
        return answer

    def repeat_all(self):
        trail = self.api.ListAudit(size=1000)
        for call, fields, first in self.told:
            status, answer = self.outcome(call, fields)
            assert status == first, (call, answer, "after", self.told[-1][0])
        assert self.api.ListAudit(size=1000) == trail

    def on_vm(self, call, vm, **fields):
        return self(call, name=vm, etag=self.api.GetVm(name=vm).etag, **fields)


def after_a_restore(cluster, step):
    def listed():
        return {vm.name: vm for vm in step.api.ListVms(states=["UNRECORDED", "MISSING"]).vms}

    eventually(lambda: len(step.api.ListHosts(states=["UP"]).hosts) == 5 and len(listed()) == 3, "the hosts to report")
    step("AdoptVm", name="kept", host="host-1", etag=listed()["kept"].etag)
    cluster.await_state("vm", "kept", "RUNNING")
    step("EndUnrecordedVm", name="ended", host="host-2", etag=listed()["ended"].etag)
    eventually(lambda: "ended" not in listed(), "the copy to end")
    step("RecoverVms", names=["lost"], etags=[listed()["lost"].etag])
    cluster.await_state("vm", "lost", "RUNNING")
    cluster.run("vm", "delete", "kept", "lost")


def vms_and_moves(cluster, step):
    step("CreateVm", name="one", spec={"memory_bytes": 4 << 20}, host="host-1")
    step("CreateVms", name="two", spec={"memory_bytes": 4 << 20}, host="host-1")
    cluster.run("vm", "write", "one", 1, 11, "--timeout", "2m")
    cluster.await_state("vm", "one", "RUNNING")
    step.on_vm("SetVmPolicy", "one", policy={"priority": 3}, fields=["priority"])
    # Only a real guest can be stopped. tests/qemu repeats those that succeed.
    step.on_vm("StopVm", "one", expect="FAILED_PRECONDITION")
    step.on_vm("StartVm", "one", expect="FAILED_PRECONDITION")
    step.on_vm("SetVmSpec", "one", fields=["vcpus"], expect="FAILED_PRECONDITION")
    step.on_vm("OpenConsole", "one", expect="FAILED_PRECONDITION")
    step.on_vm("RestartVm", "one")

    cluster.run("vm", "create", "slow", "--on", "host-0", *SLOW)
    patient = {"deadline_ms": 3_600_000}
    migration = step("StartMigration", vm="slow", settings=patient, etag=step.api.GetVm(name="slow").etag).name
    step("UpdateMigration", name=migration, settings={"pause_budget_ms": 200})
    step("CancelMigration", name=migration)
    cluster.await_state("migration", migration, "FAILED")
    drain = step("StartDrain", selector={"hosts": ["host-0"]}, settings=patient).name
    step("UpdateDrain", name=drain, cap_bytes_per_s=1 << 30)
    for call in ("PauseDrain", "ResumeDrain", "CancelDrain"):
        step(call, name=drain)
    step("UndrainHosts", selector={"hosts": ["host-0"]})
    step.on_vm("DeleteVm", "one")
    cluster.run("vm", "delete", "two", "slow")
    eventually(lambda: not step.api.ListVms().vms, "the VMs to go")


def a_rollout(cluster, step):
    step("StartRollout", name="patch", selector={"hosts": ["host-0", "host-1"]}, limits={"max_hosts": 1})
    eventually(lambda: step.api.ListRolloutHosts(rollout="patch", states=["READY"]).hosts, "a host to be ready")
    taken = step("TakeRolloutHost", rollout="patch", worker="one")
    step("ReportRolloutHost", rollout="patch", host=taken.host, lease=taken.lease, state="DONE")
    step("UpdateRollout", name="patch", max_failures=2)
    for call in ("PauseRollout", "ResumeRollout", "CancelRollout"):
        step(call, name="patch")


def hosts_and_certificates(cluster, step):
    step("CreateCluster", name=step.api.GetCluster().id)
    step("RevokeCertificate", name="operator:thief")
    step("LiftRevocation", name="operator:thief")
    step("SetFencing", policy={"wait_ms": 3_600_000})
    last = {"hosts": ["host-4"]}
    step("SetHostLabels", selector=last, set={"kernel": "old"})
    step("SetHostBandwidth", selector={"labels": {"kernel": "old"}}, bandwidth={"cap_bytes_per_s": 1 << 30})
    step("SetRackBandwidth", racks=[step.api.GetHost(name="host-4").spec.rack], bandwidth={"cap_bytes_per_s": 1 << 30})
    step("SetPowerDevices", hosts=[{"name": "host-4"}])
    step("CordonHosts", selector=last, reason="a repair")
    step("UncordonHosts", selector=last)
    for host in ("host-3", "host-4"):
        cluster.crash(host)
        seen = cluster.await_state("host", host, "UNREACHABLE")
        if host == "host-3":
            step("FenceHost", name=host, run=int(seen["run"]), etag=seen["etag"])
        else:
            step("FenceHosts", selector=last, etags={host: seen["etag"]})
        step("RemoveHost", name=host, etag=step.api.GetHost(name=host).etag)


def test_a_repeat_gets_the_first_outcome_and_changes_nothing(start_cluster, tmp_path):
    cluster = start_cluster("--hosts", "5")
    cluster.run("vm", "create", "lost", "--on", "host-0", *SMALL)
    cluster.run("vm", "write", "lost", 1, 11)
    cluster.run("cluster", "backup", tmp_path / "backup")
    cluster.run("vm", "delete", "lost")
    cluster.run("vm", "create", "kept", "--on", "host-1", *SMALL)
    cluster.run("vm", "create", "ended", "--on", "host-2", *SMALL)
    restore(cluster, tmp_path / "backup")

    step = Story(cluster)
    for part in (after_a_restore, vms_and_moves, a_rollout, hosts_and_certificates):
        part(cluster, step)
        step.repeat_all()
    assert {call for call, *_ in step.told} == set(CHANGES) - {"RenewRolloutLease", "UseConsole"}
