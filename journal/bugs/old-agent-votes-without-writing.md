# An older agent that could keep nothing counted as a witness

**How it showed.** During an upgrade from ab84acf, an agent with a full disk witnessed a fence. A rollback then ran the VM
twice. A tester of the fixes to the voters found it.

**Cause.** Agents of that version sync when asked, but do not say so. They were taken for [those that
cannot](old-agents-keep-a-fenced-hosts-vm-down.md), whose echo is enough.

**Fix.** They are told apart by a field that came with the same version.

**Test.** `OldAgentsTest.OneThatCanSyncIsAWitnessOnlyOnceItHas`. The tester's script needs the older programs.
