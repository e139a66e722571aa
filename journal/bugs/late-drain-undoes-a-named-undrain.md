# A late drain started again what an undrain by name had called off

**How it showed.** `baton drain` was held up, so the operator gave it again, and then called that off with `baton host undrain
--drain`. The first command arrived, and moved the VM. A review of [the earlier fix](late-drain-undoes-a-cancel.md) found it.

**Cause.** That undrain cancels the drain, but recorded no decision for a late start to yield to.

**Fix.** A lift that takes hosts from an unfinished drain decides the same about them as a cancel.

**Test.** The script of this name.
