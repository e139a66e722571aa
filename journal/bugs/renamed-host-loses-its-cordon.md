# A renamed host lost its cordon

**How it showed.** A cordoned host took VMs as soon as it attached under a new name. Found by an independent test. Reading the code showed that it also lost
the labels and the bandwidth settings that operators had given it.

**Cause.** All three are kept by name.

**Fix.** The write that registers a new name copies them from the machine's last name. Power devices are not copied, since only the agent says that the
machine is the same. The runbook has steps for those, and for stopped guests.

The first version also went by the firmware UUID alone, which two machines may share (`new-host-inherits-a-live-hosts-pool`, from an independent test).

**Test.** `CordonTest.ARenamedHostKeepsItsCordonsLabelsAndCap`.

**Cost.** A host that is drained and then renamed needs `baton host uncordon`.
