"""As in joiner-answers-before-it-has-compared, but the members run with --insecure, so that no certificate keeps clients from an etcd.
With --control no bit goes bad, and the member must serve once its supervisor goes on. Needs python3-grpcio."""

import json
import os
import signal
from pathlib import Path

import grpc

from rig.cluster import finish, pb, unpb, wait
from rig.lost_records import CONTROL
from rig.lost_write import LostWrite
from rig.store_members import MEMBERS


class WithoutTls(LostWrite):
    def store_call(self, address, method, request=b"", timeout=5, name=None):
        if address not in self.__dict__.setdefault("plain", {}):
            options = [("grpc.enable_http_proxy", 0), ("grpc.max_reconnect_backoff_ms", 200)]
            self.plain[address] = grpc.insecure_channel(address, options)
        try:
            return self.plain[address].unary_unary("/etcdserverpb." + method)(request, timeout=timeout)
        except grpc.RpcError:
            return None

    def turn_tls_off(self):
        self.cut_power(*MEMBERS)
        state = self.state()
        for command in (program["command"] for program in state["programs"] if program["name"] in MEMBERS):
            at = command.index("--certs")
            command[at : at + 2] = ["--insecure"]
        Path(self.dir, "cluster.json").write_text(json.dumps(state))
        self.start(*MEMBERS)
        self.await_members(seconds=90)


def main():
    with WithoutTls("--hosts", 1, "--store-members", 3) as c:
        c.go_on_without_the_controller()
        c.turn_tls_off()
        leader, joiner = c.prepare()
        c.start(joiner)
        c.await_an_etcd(joiner)
        supervisor = c.program(joiner)["pid"]
        os.kill(supervisor, signal.SIGSTOP)
        try:
            read = lambda: c.store_call(c.addresses()[MEMBERS.index(joiner)], "KV/Range", pb(f1="key-3"))
            answer = wait(read, 15)
            print("it answers", answer and unpb(answer))
        finally:
            os.kill(supervisor, signal.SIGCONT)
        return not c.all_have_the_other_key() if CONTROL else bool(answer) and b"confirmed" not in answer


finish(main)
