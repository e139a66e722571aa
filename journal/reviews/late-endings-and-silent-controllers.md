# A review of the fixes for late commands, the wait for hosts, and drains' counts

It is of 1c0a208, on real processes, by a reader who did not write them. Four fixes leave gaps, and two brought a small bug each.

## What was found

| Script | What happens | Showed | Without the trigger |
| --- | --- | --- | --- |
| `two-silent-controllers-delay-a-new-host` | With two controllers of three silent during a restore, a host that the backup lacks needs more than the 6 s. `vm recover` or `vm create` runs a VM twice | 4 of 6 clusters | 0 of 10 |
| `stuttering-controller-forgets-a-refused-agent` | Pauses of 1 to 1.5 s make a controller hang up on agents, but count as time in which they could call. It forgets a refused agent, and a VM runs twice | 3 of 3 | 0 of 1 |
| `restarted-controller-ends-the-adopted-copy` | Once any controller has restarted, `vm end` of an adopted copy whose host is away is no longer refused. Confirmed writes are lost | 3 of 3 | 0 of 2 |
| `late-end-outlives-an-adoption-and-a-deletion` | A copy's etag comes round again when the record of that name has come and gone. A late `vm end` then ends the only copy | 3 of 3 | 0 of 2 |
| `flapping-store-holds-up-new-names` | New. A store that is up for under a second at a time adds nothing to the 6 s, so `vm create` waits while that lasts, and says that no controller answered | 3 of 3 | 0 of 2; and 0 of 2 on ae4e04c |
| `dry-run-counts-a-vm-that-will-not-arrive` | New. A dry run finds no room for an arriving VM, whose attempt the real drain's cordon withdraws | 3 of 3 | 0 of 2; and 0 of 1 on ae4e04c |

The causes come from reading the code.

## What else was tried

| Tried | Result |
| --- | --- |
| A lift, a migration and a drain that wait across a rollback, with the link back before and after a host proves it | All six were refused |
| The same, with every agent paused for 14 s | The lift was accepted, and a host then put the revocation back. That is known. The drain was still waiting after a minute, and was not looked into |
| A store that is 0.4 to 1.3 s away, there and back, during a restore | In all four clusters the new host was heard first |
| `vm create`, `migrate`, `host cordon` and `revoke` straight after a restore | Accepted. After a second restore of the same backup the first command is refused, as it was on ae4e04c |
| Recover, migrate and delete in a row; pause, resume, a new cap and a second drain in a row | None was refused |
| 203 drains that were cancelled or undrained at random, 14 of them with a VM still moving | Every count matched the migrations that completed |
| 55 dry runs and drains, with four device models and no slot to spare | They always agreed |
| A deletion while a failed attempt's destination is off | The slot was free at once, and the name after a fence, a reboot or a restore |
| `check-promises --faults 4`, seed 821001; the audit with `--restores`, seed 821002 | Every promise held |

The web page, the naming of another drain's cap and the verdict on dead hosts were only read.

## The tests that were changed

- **`returning_hosts_test.cc`. The old test was wrong, and the new one is as strict.** The old one demanded that the name be given out while a host still had a process of the VM, which P50 forbids. The new one demands
  that the record name that host alone, so the slot must still be free, and that the name is given out once the host is back.
- **`restore_test.cc` only gains a test**, so nothing is weaker. The later change to that test shortens its wait and also checks the refusal's words, which is stricter.
- **`paused-controller-delays-a-new-host` and `paused-store-uses-up-the-wait-for-hosts`. The originals were right for a wait of 4 s, but gave up after 6 s**, and so would now pass whatever the controller did when its wait ended.
  The new ones go on until the command is accepted, or is refused with the host up, and fail if the host never comes. That is stricter. Each shows its bug on ae4e04c in 2 runs of 2. Both forms of both pass on 1c0a208.

## Leads

- A late `vm adopt` should pass by the same returning etag.
- A late `vm delete` is still accepted after the operator has ended the rival copy instead, and so is a late `vm end` of one copy after the other was ended. Both copies are then gone. No document promises a refusal.
- An accepted adoption of a paused copy seems to be dropped if a controller starts before its host has heard (`may_adopt`).
- The wait for revocations fell from 8 s to about 7, and so has less slack for silent controllers.
- If the restore runs on another machine than the controllers, a command that is given before they are back should now be refused once.
