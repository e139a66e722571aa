"""`baton-zone --revoked ROLE:NAME:SERIAL` accepts a serial number in lower case,
starts with no complaint, and goes on serving that certificate. `baton revoke` refuses such a name. zones.md: it refuses those callers
; cli.md: a bad value stops a program.

With --control the serial number is in upper case."""

import subprocess
import time
from pathlib import Path

import grpc
from rig.workers import CONTROL, Zone
from rig.cluster import finish, pb


def main():
    with Zone() as zone:
        front = Path(zone.dir, "front/certs")
        viewer = front / "viewer-local"
        printed = subprocess.check_output(
            ["openssl", "x509", "-noout", "-serial", "-in", viewer / "tls.crt"], text=True
        )
        serial = printed.strip().removeprefix("serial=")
        assert serial != serial.lower()
        name = "viewer:local:" + (serial if CONTROL else serial.lower())
        address = "127.0.0.2:" + zone.json("up")["api"].split(":")[1]
        flags = ["--zone", zone.dir + "/zone.toml", "--certs", front / "controller-front", "--listen", address]
        print("$ baton-zone ... --revoked", name)
        zone.children.append(server := subprocess.Popen(["baton-zone", *flags, "--revoked", name]))
        time.sleep(2)
        if server.poll() is not None:
            return False
        files = [(viewer / each).read_bytes() for each in ("ca.crt", "tls.key", "tls.crt")]
        options = [("grpc.ssl_target_name_override", "baton-controller"), ("grpc.enable_http_proxy", 0)]
        channel = grpc.secure_channel(address, grpc.ssl_channel_credentials(*files), options)
        try:
            answer = channel.unary_unary("/baton.v1.Zone/List")(pb(f1=b""), timeout=30, wait_for_ready=True)
        except grpc.RpcError as error:
            print(error.code(), error.details())
            assert error.code() == grpc.StatusCode.UNAUTHENTICATED
            return False
        print(f"That certificate was given the list of hosts: {len(answer)} bytes.")
        return True


finish(main)
