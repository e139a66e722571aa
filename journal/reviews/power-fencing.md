# Trying to make Baton cut a sound host's power

A model that wrote none of the fencing code tried this at 8b7192da, as an operator. It chose 25 cases from `docs/fencing.md` and the runbook, and 8 more after reading `baton-beat`.

Each case ran once, on a new local cluster of four hosts and one controller, with a wait of 6 s. `host-0` was behind `fence_ipmilan` and `ipmi_sim`, on loopback, and had one
QEMU guest, which ran only its firmware. After the fault, the host was watched for 30 s.

**No host was fenced while it was on, and no guest ended up running twice. A sound host did lose its power, in three ways.**

## Findings

| Case | What happened |
| --- | --- |
| The host's only guest is stopped, and then its agent. Later an operator says `vm start`. Or a new VM is placed on an empty host whose agent has just hung | Cut, 2 s after the `vm start`. A host with no running VM has no beat, so one fault is enough. No guest was harmed, and the VM started elsewhere |
| A host that was not drained reboots, and takes longer than the wait | Cut, and it stays off. That follows from the rules, but many servers take more than the default minute |
| The agent and `baton-qemu` are both stopped, while QEMU runs on | Cut. The beat looks at `baton-qemu`, and not at QEMU. It takes two faults |

The last is fixed: the beat now goes on while any process of a VM runs. With that `baton-beat`, this case held as `seen_alive`, two others still did, and a frozen host was still cut.
The first two [were fixed later](../power-fencing.md#a-beat-that-stops-without-notice), but for a reboot that follows a crash.

## What held

| Case | Why Baton held back |
| --- | --- |
| The agent killed or stopped: plainly, just after its restart, just after the guest arrived, or during a drain | `seen_alive` |
| The agent restarted with a wrong address for the controller, and also stopped after that | `seen_alive` |
| `baton-beat` killed 8 s before the agent, under the first agent or a later one | `seen_alive` |
| With the agent dead: the store paused, the controller restarted, the other agents restarted or all stopped for a time, the wait lowered, the folder of beats removed, the storage away and back, or the BMC wrongly reading "off" | `seen_alive` |
| With the agent dead: the storage away, or the run directory removed | `no_second_opinion` |
| The host frozen, and its BMC's address given to another host's BMC, which is on or off | `power_unknown` |
| The controller paused; `baton-qemu` alone stopped; a quick reboot | The host was up again, or still |
| A drained host rebooted; the agent lost on a host whose guest is stopped, has no image, or is only arriving | It had no VM that should run there |

As a control, a frozen host was cut after 12 s, and its guest restarted on one other host.

Not tried: an upgrade from an older version, several controllers, a real network partition, Redfish, outlets, and storage that fails for one host only.
