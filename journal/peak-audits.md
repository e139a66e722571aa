# Three audits at the peak

`scripts/audit --peak 2000` should pass three times in a row. **It passed once in three.** These are all the runs, at ad6e8869, one after another on 32 virtual cores that ran nothing else.
No run lost a confirmed write, ran a VM twice or gave a wrong answer.

| Seed | Stolen, s | Moves | Rules that broke |
| --- | --- | --- | --- |
| 957181651 | Not read | 5,737 | One pause of 442 ms, against 300; one look found real-time priority far from a pause |
| 284279868 | 113 | 5,869 | None |
| 431546595 | 474 | 3,992 | Seven pauses over 300 ms; 40 VMs resumed over 10 s after their faults had healed; real-time priority again |

**The pause of 442 ms.** Neither of its hosts recorded anything until it was undone, while other hosts went on, and several other pauses were undone within the same 10 ms. That fits
a core that was taken away, which is a known issue. It does not prove it. The seven of the third run were not traced; four of the five that the audit printed began within a quarter of a second.

**The priority** was found once on a destination that was cut off 250 ms later, so its turn may have been real and its pause never came. The other was not traced.

**The 40 VMs.** Those that we looked at were of two hosts that had restarted, one with an empty disk and one with an old one. The first host's agent took 10 s to attach, and its VMs ran 2 s later. In those 10 s, 96 of the 110 API calls ran into their limit of 1 s,
on all three controllers, and 159 of the logs show a new attachment just afterwards. A store member with an old disk was rejoining for six of those seconds. Whether the store or the controllers' processors were the limit is not known.
