# An accepted adoption of a paused copy was forgotten when a controller started

**How it showed.** The copy's agent was away. When it returned the VM stayed down, and `vm end` of the adopted copy was accepted,
which lost a confirmed write. A tester of restores found it.

**Cause.** An operator's choice holds only in its timeline, since a rollback may bring back one that has been carried out. But each
start of a controller begins a timeline too. [The earlier fix](restarted-controller-ends-the-adopted-copy.md) covered only copies that run.

**Fix.** `vm end` of the chosen copy is refused for the rest of the generation. A controller renews the choice in a later timeline
once a majority of the voters has confirmed that: had the VM run on another host since, one of them would have shown the rollback.
No voter need see another paused copy being chosen instead. So a choice is renewed only if every host has reported and no other
lists a copy, and a paused copy cannot be chosen instead while the first one's host is away.

**Test.** The script of this name. Four cases in `restore_test.cc` replace the one which said that a choice always lapses with its
timeline: it lapses with its generation, or beside another copy, and waits for a majority. The renewal is not in `generations.pml`.

**Cost.** To change one's mind between two paused copies, the first one's host must be back, fenced or revoked. Beside another copy, an
adoption that a controller's start has interrupted must still be repeated. And a rollback
[can bring back a false choice that had been corrected](renewal-revives-a-corrected-choice.md).
