"""A table in a --config file sets the flags of one command."""

import pytest


class ListIsRefused(AssertionError):
    pass


@pytest.mark.xfail(reason="open bug: drain-table-breaks-drain-list", raises=ListIsRefused, strict=True)
def test_a_table_for_drain_leaves_drain_list_working(cluster, tmp_path):
    config = tmp_path / "baton.toml"
    config.write_text("[drain]\nparallel = 2\n")
    cluster.run("drain", "host-0", "--config", config)
    listed = cluster.run("drain", "list", "--config", config, status=None)
    if listed.returncode != 0:
        raise ListIsRefused(listed.stderr)
