# A deletion over a slow link ended the copy that was adopted after it was given

**How it showed.** `baton vm delete` was given over a link of 300 ms each way. Within that time a script deleted the VM and
adopted its other copy. The first command then ended that copy. A review of [the earlier
fix](late-delete-ends-the-adopted-copy.md) found it.

**Cause.** A controller counts a command's wait back from when it answers, which left out the time that the read was on its way.

**Fix.** After two slow reads, the next adds half of the last round trip. It is made again if its own round trip was very
different. To add a whole one would refuse a script's command because of that script's previous one.

**Test.** The script of this name.

**Cost.** One more read on such links.

**What is left.** Without a common clock, nobody can tell how a round trip divides. Up to 200 ms can go uncounted on any link,
and more on one that is slower on the way out, or whose delay varies. `command-misses-a-change-as-it-sets-out` shows it, and is
expected to fail. `--etag` avoids it.
