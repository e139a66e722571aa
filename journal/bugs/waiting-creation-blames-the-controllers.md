# A creation that waited for the voters blamed the controllers

**How it showed.** With two hosts of three off, `vm create` said that no controller had answered. A tester of that fix found it.

**Cause.** [The wait](name-is-given-twice-after-a-rollback.md) held each try for longer than the command line waits for it, so
its reason never arrived.

**Fix.** After 3.5 s the controller answers with the reason, and asks for another try. The command ends with that reason.

**Test.** The script of this name.
