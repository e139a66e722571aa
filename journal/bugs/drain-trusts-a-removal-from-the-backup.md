# A drain trusted the fence of a host that the backup had as removed

**How it showed.** After a restore, `drain watch` of an old drain exited with 0, although its host had joined again and ran a VM.
A tester of [the fix before](drain-trusts-a-fence-from-the-backup.md) found it.

**Cause.** That fix looked only at hosts that are listed.

**Fix.** A removed host counts as fenced only if the fence is of this generation.

**Test.** The script of this name.

**Cost.** After a restore, such a drain exits with 1 until its host is fenced again.
