# After a restore, two guests ran with one MAC address

**How it showed.** Since the backup, a guest had been deleted and its address given to a new one. `vm adopt` of the new one and `vm recover --all` both succeeded. Found by an independent test of restores.

**Cause.** Only a creation and `vm set` checked addresses, and only against records.

**Fix.** `vm recover` refuses a guest whose address another VM has, since it is what would boot the second. That check, and the one for a creation, count unrecorded copies too.

**Test.** The script of this name.

**What is left.** A recovered guest that [takes the spec of its last claim](recovered-guest-boots-from-the-disk-it-has-left.md) takes that spec's addresses unchecked.
