"""A call that is refused for its certificate leaves a trace."""

import json

from support.certificates import issue
from support.cluster import baton, eventually

REFUSED = 6


def test_the_log_names_each_refused_caller_and_none_can_flood_it(cluster):
    def refusals():
        lines = (cluster.dir / "controller-0/log").read_text().splitlines()
        return [json.loads(line) for line in lines if '"call refused"' in line]

    def cordon_as(role, name, times):
        access = "--controllers", cluster.controllers[0], "--certs", issue(cluster.dir / "certs", role, name)
        for _ in range(times):
            baton("host", "cordon", "host-0", "--reason", "test", *access, status=REFUSED)

    cluster.run("revoke", "operator:former")
    cordon_as("viewer", "curious", times=20)
    cordon_as("operator", "former", times=1)

    eventually(lambda: any(line["caller"] == "operator:former" for line in refusals()), "the last refusal")
    first, *_, last = lines = refusals()
    assert first["caller"] == "viewer:curious" and "role operator" in first["why"]
    assert "revoked" in last["why"] and "127.0.0.1" in last["from"]
    assert len(lines) < 10
