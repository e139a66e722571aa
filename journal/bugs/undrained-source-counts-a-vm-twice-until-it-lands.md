# A drain counted a VM twice between the undrain of its source and its landing

**How it showed.** A drain that was cancelled in that time said for good that it had had two VMs. A tester of [the fix
before](undrained-source-counts-a-vm-twice.md) found it.

**Cause.** The VM was in the undrained host's count, and also counted as one that arrives from outside the drain.

**Fix.** It is not counted as arriving if its migration is one of those that the undrain noted. Nobody else has tried this fix.

**Test.** The script of this name.
