# Resuming a transfer

**The problem.** Three seconds of silence ended an attempt, and the next one began at the first byte.
`flaky-links.toml`, whose link is dark for 9 s in all, took 2.08 times its floor and sent 1.67 times the state. A VM that
takes 20 minutes to move would seldom arrive.

**Now** the same workload loses no attempt, takes 1.41 times its floor (45.3 s against 32.2 s, which leaves out the 9 s of
darkness) and sends 1.01 times the state. That is one run, on 32 cores at a load of about 90. Its outages of 4, 1 and 4 s
were each noticed after about 0.8 s, and the transfer went on 3.3, 0.3 and 3.3 s later.

The options below were weighed by argument. Only the chosen ones were built and measured.

**What to send again.**

- *Put the pages in flight back into the dirty log, and rewind each device's stream.* Every kind of dirty log would need a
  new operation, and the destination would have to forget chunks that had passed others.
- *Number the chunks, and have the destination list those that it has.* This changes every chunk's header.
- *Count each channel's chunks* (chosen). TCP keeps a channel in order, so at most 16 numbers say exactly what was lost. The
  source keeps the headers of unconfirmed chunks and sends the lost ones as they were. Each chunk is still counted once, so
  `Finish` and the rule that a round waits for the last one are unchanged. The counts run over all links, so a lost
  `Resumed` needs no special case.

**How soon.** TCP doubles its wait from 200 ms, so it comes back from an outage of 1.5 s after 3 s. A new dial backs off in the
same way, from 1 s. So the source leaves a link after three missed pings and starts a dial every 250 ms, without cancelling
the earlier ones: a slow path or a busy host still gets the whole dial timeout. Leaving a link that was only slow costs a
handshake and one window of chunks. An attempt never goes back to a link that it has left, where its old chunks may still
arrive. In the simulator, outages of 0.9 to 20 s each cost less than 0.5 s beyond their own length.

**How long to wait.** Nothing says how long an outage will last. Waiting for as long as starting again would cost loses at
most about twice what the right choice would have. The source makes this choice, and not a controller, because only the two
hosts may close an armed record. It makes it only when a dial has just failed, so that a VM of a few MiB still survives a
reset. [convergence.md](../docs/convergence.md#resuming-a-transfer) has the rules.

**Checks.** `tests/spin/resume.pml` has three links of two channels. It fails if a chunk of an old link may land, if a stale
`Resume` is obeyed, if all or none of the unconfirmed chunks are sent again, or if a request is not repeated. Its first
version had two pages, and did not finish in 200 s; one page shows all five mistakes. The simulator's existing faults
resumed only 176 transfers in 22,439 migrations, since its VMs are small. With the new fault `flap` it resumed 1,121 in 22,257.

**What is left.** Whether there is another destination is judged when the attempt is opened, and not again. A destination
keeps a slot for a dead source for up to a third of the deadline. A load that spans an outage is timed as if it had been slow,
until the device's next load. An attempt in setup, or in its pause, still ends with its link.
