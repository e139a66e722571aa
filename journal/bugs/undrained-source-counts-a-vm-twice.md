# A drain counted a VM twice if its source was undrained

**How it showed.** The VM was being handed over between two hosts of the drain when its source was undrained. The drain ended with
"2 of 2 moved". A tester of [the fix before](undrain-counts-a-vm-twice.md) found it.

**Cause.** The VM went into the counts of the undrained host, and was counted again where it landed.

**Fix.** A migration from an undrained host that lands on a host of the drain leaves the undrained host's count.

**Test.** The script of this name.
