# Open: a pause overruns if its host's core is taken away

**How it shows.** Some runs of `drain-2000.toml` have had a pause of 302 to 736 ms, and the audit had one of 122 against a budget of 100 (seed 621000). All ran on a busy virtual machine.
We tried to bring it about again, and in seven runs traced the scheduler for each thread that had real-time priority.

| Hosts | Pauses | Longest, ms | Budget |
| --- | --- | --- | --- |
| Four on two or three cores, beside 6 to 24 busy loops | 806 | 34 | 100 |
| The same, with the agents or their other threads at the lowest priorities | 3,294 | 29, 8, 8, 7 and 6 | 50, 30, 12, 10 and 20 |
| Sixteen on two cores | 226 | 34 | 100 |
| A quarter of `drain-2000.toml` on four or five cores, three times | Over 1,500 | 256, 111 and 191 | 300 |
| Two on one core that is taken away for 150 ms at a time, three times | 68 | 163, 166 and 162 | 100 |

**Where the time goes.**

- Ordinary work does not hold a pause up, however much there is. No pause in the first four rows overran.
- In the drain's eight longest pauses both agents ran every few milliseconds, and the VMs' processes slept. They were waiting for the network, whose queues held 20 ms.
  In another run only 5 of 44 long pauses met a resent packet. All that comes before the grant, where the watchdog ends it. From the grant to the run took at most 31 ms in two runs.
- One delay is Baton's own. An agent's main thread waits for locks that its other threads hold, mostly those of its event loop and of its stream to the controller, and those
  threads have no priority. The longest such wait was 13 ms, and one of 5 ms came after a grant.
- If a core is taken away, the watchdog stands still too, and the pause lasts as long as that does. The machine's kernel had counted 0.7% of all its time as stolen,
  but no probe met a spell of over 8 ms while we watched. So this is the only cause that we could show, and **it is not proven to be what happened in those runs**.

**Not fixed.** Nothing on a host can end a pause while that host does not run. Baton [postpones pauses and ends them early](../short-turns.md#slack-for-a-stolen-core) on a host that has been late.
The wait for locks was left, since it broke no budget: the event loop's lock cannot be given priority inheritance without replacing a part of Asio, and to hurry gRPC's thread might let it spin.

**Test.** The script of this name, which is expected to fail. It takes the core away as a pause begins, and so showed the bug in 30 runs of 30.
