# Retiring the programs from before 0.3.0

**The problem.** Five known issues needed a program of 0.1.0 or 0.2.0 to run beside a later one, and no later program could mend them: the old one is the part
that goes wrong. The code that coped with the rest read another process's memory from `/proc`, and every change to disks or claims had to think of three releases.

**The decision.** A release runs beside the one before it, and refuses anything older by name. What those programs stored still opens.
The five issues are **retired, not fixed**. They remain true of an upgrade to 0.3.0, and the step is to make that upgrade, and move or restart each VM once.

| Retired | It needed |
| --- | --- |
| `upgrade-kills-a-frozen-guest` | A QEMU that 0.2.0 started |
| A paused copy resumes with old state after a false fence and a rollback | A process with no first token |
| `hung-vm-from-before-the-upgrade-is-shown-as-running` | A `baton-vm` that answers no ping |
| A guest moves onto a replaced kernel | An agent of 0.2.0 |
| A restarted controller lacks `started_from` (one of two causes) | An agent of 0.2.0 |

## Telling 0.2.0 from 0.3.0

Both call themselves 0.2.0, so each is told by a feature.

| Program | Sign of 0.3.0 or later | Who refuses, and how |
| --- | --- | --- |
| Agent | `Hello.heeds_backed_up` | The controller, at each Hello. Both log it, and `baton host show` has it |
| Controller | `MemberRecord.relays_storage_probes` | A new controller that finds it running exits. One that starts later is only named, and stops power fencing |
| VM process | The file `identity` in its folder, or else a first token in its answer | The agent exits, before it has called a controller or touched the storage |
| Any, under a package | A field's name in the running program, or that file | `preinst`, so that dpkg keeps the old package and restarts nothing |

Options for the VM process:

- **The file alone** needs no contact, and works on a frozen process. But 0.3.0 writes it just after the process starts, so an agent that was killed in between
  would leave a sound VM that keeps every later agent out. Today's agent creates it before the process.
- **Asking alone** cannot tell a frozen new process from a frozen old one, and a hung VM must not keep its agent out.
- **Both** is what is done. Asking has one cost: a destination of 0.2.0 that waits to say that it never ran its guest says so once, and here to nobody.
- **Adopting the others, and leaving the old ones alone**, was not built. The record of an unadopted VM would have to be held at every place that starts or frees a VM.

The agent's refusal alone is a poor end to a package upgrade: the old agent is gone by then, and simulated guests confirm no write until 0.3.0 is put back. Hence `preinst`.

New controllers do not exit for an old one that starts after them, which would hand the cluster to a stray. They cannot end it either, since it has the store's certificate.

An agent does not check its controller. One of 0.2.0 refuses it. One of 0.1.0 serves it, if the host has no VM, was upgraded out of order and without the package; its Welcome has no version.

## What stayed

- **Wire version 2**, though only 0.1.0 spoke it. It is a documented protocol that a peer may have been written to, and costs two comparisons.
- **The fallbacks for a host that names no machine, probes no storage or writes no claims.** A legacy peer of another make is such a host.
- **Everything that reads stored data**: claims with no first token, checks of power devices with no run, receipts with no ids, values with no checksum.
- **The flags that 0.3.0 reads**, such as `keeps_policies` and `heeds_backed_up_run`. They can go when 0.3.0 does.

A controller of 0.3.0 refuses an agent of 0.4.0, as it would any newer one, so the order of an upgrade now matters again: controllers before hosts.
