# The promises, with power fencing, events and rollouts

By a model that wrote none of the transport, the control plane or the fencing, and only small parts of the QEMU backend. The programs were those of 1a6c892e,
as real processes on one shared machine of 32 cores. Each seed was new and ran once. The load is the one-minute average at a run's end. **Every run held.**

| Run | Seed | Load | Faults, moves |
| --- | --- | --- | --- |
| `check-promises` | 1084601, 1084606, 1084609 | 188, 22, 129 | The last had no case of P14, or of an outcome across a restore |
| The audit | 1084602 | 180 | 80, 118 |
| `faults.toml` at 2 ms | 1084603 | 97 | 48, 541 |
| `--contested` | 1084604 | 38 | 101, 379 |
| `--restores` | 1084605 | 55 | 100, 304 |
| `--lopsided` | 1084607 | 37 | 67, 229 |
| `--tenants` | 1084608 | 230 | 73, 72 |

| The simulator | Seeds | Migrations that met a fault |
| --- | --- | --- |
| Plain | 846000001 to 846000484 | 20,032 |
| `--store-mistakes 500` | 847000001 to 847005000 | None counted |
| `--rollouts` | 848000001 to 848000057 | 3,011 |

P84 to P100 were added to [the list](../../tools/promise_check/promises.md) from the manual. Neither `check-promises` nor the audit has a rule for them, so their rows
name the runner's rules and the tests, which were matched to them mostly by name. [Fencing](power-fencing.md) and [real guests](../qemu-process.md#on-the-new-transport)
were tried apart, at 8b7192da. Not run: the audit's `--peak` and `--capped`, the storms, and any later commit.
