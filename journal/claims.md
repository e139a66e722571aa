# Claims

## The problem

Six scripts in `tests/reproductions/double_runs` ran a VM twice. In each the store had lost the record of a move, and nothing that
could be reached knew of the host with the real copy. Earlier fixes added waits: 8 s for unknown hosts to call, a hold while a refused agent
kept calling, and shortcuts so that an agent could register within those 8 s. Each was beaten by a slower host, and one of the shortcuts, a
limit of 2 s on each call, kept agents on slow paths out for good. No wait can end this, since a host can stay away for longer. The knowledge has to be somewhere
that a restore does not touch.

## Options

| Option | Result |
| --- | --- |
| A file lock for each VM on shared storage | Tried on GlusterFS 10.3. A clean restart of the server freed a running VM's lock, and the VM ran twice. A server that hung for 20 s paused a migrating VM for 20 s |
| A roster of hosts, kept by the voters | Modelled. It misses hosts once most voters have lost it, and would end one of the six |
| Numbered files that are created once | Built. They need no lease, and the pause does not touch them |

These choices within the third were reasoned, not measured:

- **The agent holds the claims, not the VM's process.** So every kind of VM gets them, and so does a process that was started by 0.1.0.
  The price is that a running copy [is paused](bugs/refused-copy-runs-on.md) only once its agent has read the claim.
- **The folder is the VM's name, not its id.** Otherwise a name that a restored store gives out again would run twice.
- **The source claims for both once the record is armed.** At `Accept` it would overlap more of precopy. But a crash of the source would then
  wait for the destination, where today a controller withdraws the attempt. After arming, a recovery waits for the destination anyway, and the
  claim overlaps the voters' sync, for which the first pause already waits.
- **The grant carries no claim number.** The destination draws a token and sends it in `Accept`, which also shows that it writes claims. The frames of the pause are unchanged.
- **A process's end is a file of its own, not a claim without it.** A destination may refuse while the source's claim for both is still on its
  way, and would find nothing to strike out.
- **Controllers have no mount.** The host that needs a fence asks for that very run, and copies the answer to the storage. Comparing runs' numbers
  would be wrong: after a rollback, a lost run on another machine can have a lower number than a fenced one.
- **Hollow hosts each have a storage of their own.** Sharing one between processes would take a server that the fleet does not have in real life, and
  its load would pass for the control plane's. They make every call and wait 2 ms for it, and prove nothing about exclusion.

## What we got wrong

The Spin model found three faults in the first build ([spin-models](spin-models.md)):

- A run wrote its host's list once. An earlier run then stayed on it after its hidden process had been ended, and an adopted VM that died
  before its new claim blocked every other host for good. The list is now written again whenever it is out of date.
- An adopted process keeps the lock id that it started with, so the run after next could miss it. A run now lists those ids too.
- An adopted process was recognized by its epoch, which a store that went back gives out again. It must now also be one that no other listed run could have.

The simulator found that `vm adopt` was refused for the very copy that held the claim, since the recorded owner was up (seeds 150, 820 and 1870 of
that day). The runbook's renaming of a host with VMs would have left them unable to confirm writes, since their claims named the old host.

## Claims could hide bugs

With claims, the four forbidden shortcuts of the handover no longer run a VM twice. So a host tells the storage of each step before it tells the store, which
makes every refusal a sign of lost records or a false fence, and the checkers count any other as a violation. In seeds that lose records, the simulator still
counts a refusal while another copy of that VM runs, so the mutants of the voters are caught as before.

## What they cost

A migration that succeeds creates two files and reads three times. The destination's first read overlaps the launch of its process, and the claim for
both overlaps the voters' sync. After the pause, one read and one create come before the store hears of the new owner, so the guest's writes and the report wait
for those. The source reads once more before it releases the record. A start takes one read and one create. [storage-folder](storage-folder.md) is about the calls themselves.
