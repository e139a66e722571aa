# Reading settings, and running under systemd

## The problem

Each program read its settings in its own way. CLI11's `--config` only resembles TOML: it cut `"hall #2"` at the `#`, read `010` as 8,
and took a list on several lines for an empty one, after which a controller sat silent. There were three parsers of sizes, with two
meanings of `GB`, and five of addresses, of which two knew brackets. `2 GiB`, as Baton prints it, was refused.

## What was chosen

`src/settings` has one reader for each kind of value, and `add_standard_flags` gives every program the same `--config`, through toml++.
An address is checked where it is given, and not at the first migration.

- **`2G` is binary and `2GB` decimal.** QEMU, virsh and systemd read `2G` so; Kubernetes does not, but these sizes are mostly a VM's memory.
  `GB` was already decimal on the command line, so the daemons' few flags changed instead.
- **`10Gb/s` is bits and `10GB/s` bytes. `10G` is no rate**, since it means bits for a link and bytes for a guest's writes.
- **Abseil's parser of durations was dropped.** It knows neither `min`, `d` nor spaces, and rewriting the text for it would have been a second parser.

## IPv6 for metrics

prometheus-cpp serves through CivetWeb, which Debian builds without IPv6. The web page already had a bounded HTTP server, so the metrics
use that. This also deleted a workaround: CivetWeb took up to 2 s to stop, so an agent that started again had to abandon it.

## systemd

- **SIGHUP is ignored.** A handler that logged it was written first, but a handler is lost when a daemon replaces its own program, and a signal in that moment would kill it.
- **A store member is ready once it serves, or once it sees that no member serves.** With only the first half, starting three new members one after another would
  never return, since the first waits for the others.
- **A logind lock against shutdown** while a host has VMs. A unit that waits at shutdown, as libvirt-guests does, was weighed: a host may not start a drain, so it
  would only wait. systemd 252 lets root pass such a lock unless it says `--check-inhibitors=yes`.

The tests stand in for systemd's socket and use a mock logind. Nothing here ran under a real systemd, and the polkit rule was not tried.
