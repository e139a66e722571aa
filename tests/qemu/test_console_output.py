"""A console whose output cannot be written fails, as any other command does."""

import subprocess

from support.cluster import PATIENCE_S, PROGRAMS, environment
from support.real_guests import Guest, fill_with_images


def test_it_fails_if_it_cannot_write_the_history_or_what_follows(start_cluster, tmp_path):
    cluster = start_cluster("--images", fill_with_images(tmp_path))
    Guest(cluster, "db").stat()
    command = [PROGRAMS / "baton", "--dir", cluster.dir, "vm", "console", "db"]
    # SIGPIPE stays ignored, as under systemd.
    options = {"stderr": subprocess.PIPE, "env": environment(), "restore_signals": False}
    with open("/dev/full", "w") as full:
        done = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=full, timeout=PATIENCE_S, **options)
    assert done.returncode == 1 and b"cannot write" in done.stderr

    for way in ([], ["--run-dir", cluster.dir / "host-0/run"]):
        with subprocess.Popen([*command, *way], stdin=subprocess.PIPE, stdout=subprocess.PIPE, **options) as console:
            try:
                console.stdin.write(b"echo attached-$((6 * 7))\n")
                console.stdin.flush()
                assert any(b"attached-42" in line for line in console.stdout)
                console.stdout.close()
                subprocess.run(command, input=b"echo more\n", stdout=subprocess.DEVNULL, check=True, **options)
                assert console.wait(PATIENCE_S) == 1 and b"cannot write" in console.stderr.read()
            finally:
                console.kill()
