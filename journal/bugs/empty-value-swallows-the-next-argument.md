# A flag with an empty value took the next argument

**How it showed.** Found by an independent test of the clients. With `--reason="$TICKET"` and an empty variable, `baton drain host-0 --reason= --dry-run` really drained, and `baton drain --reason= host-1 host-2` left host-1 out and exited with 0. `--config ''` was taken for no file.

**Cause.** CLI11 2.1 reads `--name=` as `--name`, and takes the next word as the value even if it is a flag.

**Fix.** Every packaged program that uses CLI11 parses through `settings/command_line.h`, which pairs each flag with its value first. `--name=` gives the empty value. It refuses a separate value that is one of the command's own flags, a switch with `=` and nothing after it, and an empty `--config`.

An unquoted empty variable before a name, as in `--reason $TICKET host-1 host-2`, cannot be detected: the shell leaves a valid command.

**Test.** `tests/cli/test_empty_values.py`.
