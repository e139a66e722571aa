# A drain blamed another's cap that it did not meet

**How it showed.** Its only VM waited for a device's load, but it named another drain's cap as its bottleneck. A tester of [the
fix that caused it](drain-denies-anothers-cap.md) found it.

**Cause.** It asked only whether the other drain's hosts filled that cap together, and not whether its own host had anything to
send.

**Fix.** Another drain's cap is not named for a host that mostly waits for loads.

**Test.** The script of this name.
