# What the independent tests of 0.2.0 and its fixes left untried

Each find of theirs has a script in `tests/reproductions` and a file in [bugs/](../bugs/). These leads have neither.

## The record of clients' requests

30 runs on 0ce8a3db made 2,621 migrations, 1,080 of them of real guests, under 1,500 faults. Of 239 promises, 83 held, 18 broke, and the record could not judge 138.
That check has not been repeated since the fixes. Its recorder and its table of promises are in `tools/recorder` of commit 7b996de3, and are not yet part of the project's checks.

## Seen once

- A drain's `parallel = 1` was exceeded for 50 ms, while the migration of an undrained host was being cancelled.
- A link that was reset as the source's process was killed gave a false `protocol_error`.
- `COMPLETED` was first shown with a pause of 0 in 4 of 15 moves of real guests.
- Full storage under a destination was reported as "waiting for the store or its turn".
- Growing a store from one member to three left it down, asking for `--accept-data-loss`. The manual has no procedure for that.
- 5 of 43 faulted handovers rebooted a guest whose source was unharmed. Each killed the destination 3 to 6 ms after the grant, which fits [the time between its claim and its run](../claiming-before-running.md). None was traced.
- `DataDisk.ALostProcessDoesNotPassForAnEmptyDisk` fails about 4% of its repeats in one process under load, on 0ce8a3db too. It has not failed under CTest.

## Suspected

- A corrupted stream that QEMU itself rejects counts as `peer_lost`, and not as `checksum`.
- The default deadline compares bytes sent with the VM's size, though zero pages are never sent. Once `new-cap-outlasts-the-default-deadline` is fixed, a sparse VM's deadline
  may double again and again. That commit has a script for it, which passes today.
- A rollout's command that reads the terminal under `timeout` holds its host.
- `BatonDrainStuck` counts a wait for a VM's notice. One dead controller raises no alert. A frozen simulated VM is shown as running.
- Hosts send a VM's `trouble` and `started_from` only once, so a controller that was paused can miss them.
- If an arriving QEMU hangs in its first `cont`, and its agent then restarts, `vm stop --force` cannot reach it.

## Not tried

Packages under a real systemd, NFS, VLANs, I/O errors on open disks, a stock distribution as a guest, and NICs under an unprivileged agent. The fixes for renamed hosts, slow reboots and dips of power have only their own tests.
