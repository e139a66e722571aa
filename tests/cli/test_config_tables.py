"""A table in a --config file sets the flags of one command."""


def test_a_table_for_drain_leaves_drain_list_working(cluster, tmp_path):
    config = tmp_path / "baton.toml"
    config.write_text("[drain]\nparallel = 2\n")
    cluster.run("drain", "host-0", "--config", config)
    [drain] = cluster.json("drain", "list", "--config", config)
    assert drain["limits"]["parallel"] == 2


def test_a_command_below_drain_takes_its_own_table_and_no_typed_flag_of_drain(cluster, tmp_path):
    config = tmp_path / "baton.toml"
    config.write_text("[drain]\nparallel = 2\n[drain.list]\nstate = 'paused'\n")
    cluster.run("drain", "host-0", "--config", config)
    assert cluster.json("drain", "list", "--config", config) == []
    cluster.run("drain", "--parallel", "2", "list", "--config", config, status=2)
    config.write_text("[drain]\nparalel = 2\n")
    assert "'paralel' is not a setting" in cluster.run("drain", "list", "--config", config, status=2).stderr


def test_a_flag_that_is_false_counts_as_not_given(cluster, tmp_path):
    config = tmp_path / "baton.toml"
    config.write_text(f"certs = '{cluster.operator}'\ninsecure = false\n[drain]\nat-once = false\n")
    cluster.run("drain", "host-0", "--dry-run", "--config", config)
    config.write_text("[drain]\nat-once = true\n")
    assert "requires --parallel" in cluster.run("drain", "host-0", "--config", config, status=2).stderr
    config.write_text("[drain]\nparallel = false\n")
    cluster.run("drain", "host-0", "--config", config, status=2)


def test_the_table_of_a_command_that_was_not_named_has_no_effect(cluster, tmp_path):
    config = tmp_path / "baton.toml"
    config.write_text("[vm.list]\nmax-age = '4s'\n")
    cluster.run("rack", "list")
    with cluster.paused("store-0"):
        cluster.run("rack", "list", "--config", config, "--timeout", "0", status=5)
