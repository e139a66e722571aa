# One handover for every kind of VM process

## The problem

`baton-vm` and the byte-free model each had a watchdog, give-up, renounce, reinstate and a check of the grant. The simulator ran only
the model's, so its millions of migrations said nothing about the code that ships. QEMU would have made a third copy. Side by side,
the two differed in these ways:

| | `baton-vm`, which was kept | The model |
| --- | --- | --- |
| What the watchdog keeps back of 300 ms | 45 ms | 10 ms |
| It looks at the clock | Before every command | Only when its timer fires |
| `pause`, with a device that hangs | Stops the guest, and the watchdog resumes it | Waits while the guest runs |
| A pause that is undone before the devices have stopped | `resumed` alone | `paused`, then `resumed` |
| A new attempt while a device is still hung | Fails at once | Waits 1.5 s more |
| A grant for another state | `failed`, as corrupt | `failed` |
| `found`, after giving up | Says how long the guest has stood still | Does not |

## The design

`src/hypervisor/handover` has the state machine, and three interfaces under it: `Backend`, `Sender` and `Receiver`. The alternatives
below were reasoned about, and not built.

- **Time comes from a port, and is not an argument.** The process may be stopped between any two lines, and resuming may block. A time
  that was read on entry would let it give up after its budget had gone.
- **The backend is polled, and has no callbacks.** It says whether it is `busy()` or `starting()`. With callbacks, a stop that the watchdog
  has already undone would complete late, and every backend would need a way to cancel it.
- **`save()` is not waited for like other work.** QEMU finishes saving only as its stream is read, so a `read` that queued behind it would
  deadlock. `saved()` is polled while other commands go on.
- **Events wait while the guest is starting.** `baton-vm` blocks while it resumes, so `resumed` has always meant that the guest runs. A
  backend that cannot block gets the same meaning from the outbox.

## What it cost

Two VMs of 16 MiB with four devices, one with each `baton-vm`, were moved in turn between the same two hosts, 240 times each. The machine
had a load of 15 to 100 on 32 cores. Pauses, in ms:

| | Medians of three thirds | p10 | p50 | p90 | Longest |
| --- | --- | --- | --- | --- | --- |
| dec5fe2 | 3.48, 2.95, 2.97 | 2.19 | 3.08 | 5.69 | 26.4 |
| Shared | 3.34, 2.65, 3.01 | 2.14 | 3.07 | 6.09 | 33.2 |

A first try changed programs only every 20 migrations, and gave 3.5 against 5.2 ms. The machine's load swung more than that between blocks.

In the simulator, 55,578 of 68,403 migrations completed before, and 55,084 of 68,363 after. Every promise held, and no scenario had to change.
We expected the earlier watchdog to account for the difference. The only branches whose counts moved much were those of hung devices:
92 migrations in 9,000 now fail for one, against 21.

Two new mutants show that the simulator now tests this code: a watchdog that never fires, and a VM that resumes after it has given up.
