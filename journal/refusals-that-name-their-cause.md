# A refusal names its cause, where the operator is looking

**The problem.** An independent trial met four refusals that were silent or misleading. `baton vm console` asked for the flags that it had been given. An agent with
257 labels called for ever and logged nothing. `baton certs` issued a key for every word of a hosts file. `--label 'pool="batch"'` made another pool than `pool=batch`.

**The agent.** It logged why a stream ended only once it had attached, so every refusal by a status was silent: a bound, a revoked certificate, a wrong role.

- It now logs the end of every call. Each reason is logged once a minute, since it calls several times a second.
- A controller that keeps it out for a reason that it cannot know, such as a pending cut, now sends that reason. A refused Hello of a known host shows in `baton host show`.
- It checks its own description as it starts, with the controllers' own two functions. A copy of the limits in its flags would have missed the next one, and the sum of 16 KiB.
- A controller that never answers is still not logged. The agent's own timeout ends that call, and `baton_host_attached` shows it.

**Labels.** `host label --set` refused quotes. To refuse them in the agent too would have stopped a host's agent at its upgrade, so the one reader of labels now leaves them out.
A quote inside a word stays, as in `o'brien` and `19"`. An open or curly one is refused.

**Certificates.** Taking the first column would guess wrongly for a hosts file, and the second for most tables. So a list is one line, or one name a line, and anything else is refused with its line.
Two cases cannot be told from a list, and still pass: a table of one row with no address in it, and a heading that is not one of a few usual words.

**The console** could attach at the package's run directory whenever that has a VM of the name. But that may be another cluster's VM, so it names the host and the flag instead.

**What a VM started from** was missing after an adoption, since a copy's description lacks it. The host now sends `STARTED` once more when the record lacks it, which needs no new field.

**Not done.** The command line still [calls a revoked controller](bugs/command-line-knows-no-revocation.md), and a power device's password still [goes to any address](bugs/credentials-go-to-any-address.md).
Having `baton revoke` note the revocation beside its own certificate would pass the first one's test, and protect no other operator.
